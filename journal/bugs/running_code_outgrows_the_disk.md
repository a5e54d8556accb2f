# Code that long runs kept outgrew a disk of twice the cache

**Showed:** With a cache of 100 MB on a disk of 210, a hog slept in 188 MB of code, and an ordinary neighbour called 14 functions of 4 MB. A third tenant's cold starts then got 503, 8 of 8.
On a larger disk four hogs took 344 MB, and 288 before [shares were made max-min fair](sleeping_runs_keep_neighbours_code_out.md).

**Cause:** A load within a tenant's share evicted a hog's running code, which frees no disk. So one hog could keep nearly twice the cache, with a whole cache of others' code on top.

**Fix:** `disk.rs` counts all that is on the disk, until its files have been removed: cached code, recalled code and zips in flight. A tenant may have 60% of what the others leave of twice the cache, and at most one cache,
whether its code is running or not, since it can start a run in any of it. So the total stays below twice the cache, and the tenant that has the most is refused first.
A load that does not fit evicts code that no run has (its own, or a larger tenant's, or anyone's while it is below its share) and waits for that to leave. The worker's sweep of idle sandboxes hurries meanwhile.

**Tried:** Without the bound of one cache, a single hog got 22 small tenants 503 for 101 of 1,400 invokes: `test_many_small_tenants_keep_their_code_beside_a_hogs_running_code`.

**Test:** `test_cold_starts_succeed_beside_a_hogs_running_code_and_a_neighbours_idle_code` in `tests/test_code_disk.py`, and in `crates/worker/src/code/cache/tests.rs`
`the_runs_of_several_hogs_stay_within_twice_the_cache_and_leave_room_for_a_neighbour` and the two after it.

**Cost:** Availability, for a tenant whose runs have more code than the cache holds: alone it gets one cache, where it got 1.9. So a function of over half of the cache can't be replaced while the old one is running.
A cold start that has to wait for evicted code takes about 0.2 s longer.
Runs can't be taken back, so each further hog leaves 40% of what was left: after one, two, three and four of them a newcomer can load 60%, 24%, 10% and 4% of the cache. Beside two or more, that is [less than its share](several_hogs_leave_little_disk.md).
