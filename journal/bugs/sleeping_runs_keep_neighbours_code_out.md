# Sleeping runs kept a neighbour from loading code

**Showed:** With `code_cache_mb=200`, 20 tenants had each called a function of 1 KB, and a hog slept in 36 functions of 10 MB. A shop that had 12 MB cached
deployed 20 MB more, and got 503 `OutOfCapacityException` 4 times of 4. Without the 20 small tenants all 4 succeeded.

**Cause:** What a tenant could load whatever others' runs keep was the cache divided by the number of tenants, however little most of them held.
That is not the max-min fair share that `docs/limits.md` promises. Beyond it, the shop had to fit in the 1/16 that the hog's recalled code left.

**Fix:** The guarantee is the max-min fair share of `lease::budget`, taken over all that each tenant has on the disk. It is never less than it was.

**Test:** `tenants_with_little_code_hardly_lower_the_share_that_others_runs_cannot_take` in `crates/worker/src/code/cache/tests.rs`.

**Cost:** Disk. A run's code can't be deleted, so a share that is honoured beside a hog comes on top of the hog's twice `code_cache_mb`. Small tenants used to keep that excess small.
By arithmetic, a second tenant that sleeps in evicted code can now add a third of the cache, a third one a quarter, and so on. A worker without small tenants allowed more than that already.
[A later fix](running_code_outgrows_the_disk.md) holds all of it within twice the cache.
