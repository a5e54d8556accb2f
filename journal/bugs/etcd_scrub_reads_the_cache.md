# etcd's scrub did not see decay on the disk, or a deleted database

**Showed:** A bit that changed on the medium, beneath the page cache, passed every scrub, and so did a database that had been
unlinked. After the same on each disk in turn, the cluster could not start.

**Cause:** The scrub read through the cache, which its own reads kept full, and saw the database only through etcd's open
file.

**Fix:** The log and snapshots are dropped from the cache before they are read, at the gate too. The database is mapped and
can't be, so it is read with `O_DIRECT` and compared with the cache. The file at its path must be the one that etcd has
locked.

**Test:** `test_decay_beneath_the_page_cache_is_found` and `test_a_database_that_is_deleted_under_its_member_is_replaced` in
`tests/test_etcd_damage.py`.

**Cost:** Scrubs now read the disk, on average at 2 MiB a second at most.
