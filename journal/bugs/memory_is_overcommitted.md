# On a worker that has run out of memory, a tenant can still lose runs for another's growth

Open only for a tenant that is above its share: [grants now add up](../memory-grants.md), and the three tests below are plain ones in `test_small_machine.py`.
What is left is what `test_a_large_run_outlives_a_larger_tenants_many_small_ones` asks for. Its twin, `test_and_those_small_ones_outlive_it`, is expected to fail. No rule passes both, since the two tenants' runs together need more than the worker has.
Refusing the later run would still fail one tenant's invoke for another's. Only fixed parts of each worker would not, and a worker does not know how many tenants will come. The rest describes it as it was.

**Showed:** Two scripts, on 800 MB. `hog_that_grows_again_and_again_kills_neighbours_runs`: a
neighbour whose invokes each take 60 MB loses 3 to 7% of them (28% at 7454c13). `much_smaller_tenants_growth_kills_large_tenants_runs`: a sale
that holds 575 MB loses some runs when another tenant grows to 300. Three or four tenants that grow at once do the same. And a run that grows is
killed once its tenant holds three quarters of what the largest does: beside twelve runs of 40 MB, at 326 MB.

**Cause:** Declared memory reserves nothing. When runs together want more than there is, one must be killed, and the worker knows only what
each holds. A small tenant that is quicker than the worker is killed by the kernel, which takes the largest process.

**Fix:** Not fixed. Reserving every run's `MemorySize` would fix them, and would leave room for a small part of the sandboxes that the
main job needs. Stalling a tenant in place of killing it needs `memory.high`, which cgroup v1 lacks.

**Test:** Those scripts, and `test_a_quick_run_outlives_those_that_have_filled_the_worker_with_small_processes`, all expected to fail.

**Tried:** Stopping every large tenant at a floor [made worse bugs](quick_hog_gets_neighbours_oom_killed.md). Then 8e2e119 and 8065cbd made both
scripts hold, and were undone, because each of their three parts killed runs that had lived:

| Part | What it broke, on 800 MB |
|---|---|
| Between two readings, a tenant may take only half of what is available | Four runs that took 64 MB each were killed with 470 MB free, 5 times of 5. So were those of a tenant that was alone |
| Beyond a sixth of the worker, a tenant whose sandboxes are larger than the largest tenant's is the one that is killed | A hog with 80% in small runs got a tenant killed at half of its share, 3 times of 3. The worker can't tell a sale from a hog of the same shape |
| The largest tenant's processes get a higher `oom_score_adj` than the others' | A worker that inherits a high score ranked before its tenants. Without root, a hog could hide from it by `PR_SET_DUMPABLE` |

The third part was then tried alone, with scores above the worker's own. The first script held 3 times of 3, but a sale of 23 runs of 20 MB lost four
of them in each of 6 tries to another tenant's run that took 300 MB at once. Without it, the sale lost 14 in 9 tries.

Last, 907ec10 gave the higher score only to a sandbox that held over half of its worker, until 2 s after it last did. The first script held in 29 tries of 32, against 1 of 10.
But a sandbox that had freed its memory kept the score, and its next run, of 1 MB, was killed for two neighbours' growth, 5 times of 6 against none. It was undone.

At c1ab841, beside other clusters, [a single quick hog](quick_hog_gets_neighbours_oom_killed.md) cost its neighbour one run of six. It did not in 24 more at 239db38, or in 24 at 61bd15d. That kill was not traced.
