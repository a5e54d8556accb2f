# Empty files used up the inodes of a worker's disk

**Showed:** A worker with `code_cache_mb=200` had a disk of 450 MB with an inode for each 16 KiB, as ext4 has by default. After one tenant had loaded 29,000 empty files,
a neighbour's zips of 1,000 files got 503, 12 times of 12, with 447 MB free and the first tenant idle.

**Cause:** A file counted for at least 4 KiB, whatever the disk. So the inodes ran out before the cache was full, and nothing was recalled. A full disk evicts only code that no sandbox has.

**Fix:** The cache reads the disk's number of inodes when it opens. A zip counts for its bytes or its part of the inodes, whichever is more, where half of the inodes stand for the whole cache.
So inodes are shared, and taken back, by the same policy as bytes.

**Test:** `empty_files_leave_inodes_for_a_neighbour_on_a_disk_that_has_few` in `crates/worker/src/code/cache/tests.rs`.

**Cost:** None on a disk with as many inodes as `docs/operations.md` asks for. On others, fewer zips of small files are cached, one that needs over half of the disk's inodes is refused,
and `lanternfish_code_cache_bytes` shows what is charged. As with bytes, the cache does not see what other programs or workers use of the same disk, so that must still be left room for.

The number of inodes is read once. It is ignored if the disk claims more free ones than that, as some shared folders of virtual machines are said to (`a_number_of_inodes_that_is_below_the_free_ones_is_no_limit`; no such disk was tried).
The worker's log names inodes when they are why a zip is refused (`a_refusal_for_lack_of_inodes_says_so`).
