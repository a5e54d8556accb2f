# Zips that were being fetched filled a small disk for code

**Showed:** With `code_cache_mb=150` on a disk of 300 MB, a hog slept in evicted code and kept asking for zips of 25 MB. Four of a neighbour's 31 cold starts got 503.

**Cause:** Cached and recalled code could take 31/16 of the cache, and a zip was written to the disk before its room was reserved. Those may take 512 MB together, which the last sixteenth covered only
from a cache of about 8 GiB. The default is 10.

**Fix:** A zip counts against [its tenant's part of the disk](running_code_outgrows_the_disk.md) before it is fetched, and until it has been removed.

**Test:** `test_cold_starts_succeed_beside_a_hog_that_keeps_asking_for_large_zips` in `tests/test_code_disk.py`, and `a_zip_that_has_no_room_is_not_fetched` in `crates/worker/src/code/cache/tests.rs`.

**Cost:** None beyond that fix's.
