# A run that filled its worker with small processes got a neighbour's run killed

**Showed:** On 800 MB, one run slept in 30 processes of 20 MB. Another tenant's run took 170 MB at once, and was killed, 3 times of 3.

**Cause:** A small tenant may grow by more than is available, since the largest owes it memory. If it is quicker than the worker, the kernel kills the largest process, and knows nothing of sandboxes.

**Fix:** The processes of a sandbox that holds over half of its worker's memory get an `oom_score_adj` of 1000, until 2 s after it last did. Other sandboxes' have 750,
or more if the worker's own score is above 0. So that sandbox fares as it would if it were one process.

It is [not all of the problem](memory_is_overcommitted.md). The score follows a reading, so a new sandbox is not marked in its first 100 ms: `hog_that_grows_again_and_again_kills_neighbours_runs`
now holds in 29 tries of 32 (1 of 10 before), and stays an expected failure. A neighbour's process of over a quarter of the worker still goes first. And without root, a sandbox can keep its score by `PR_SET_DUMPABLE`.

**Test:** `test_a_quick_run_outlives_those_that_have_filled_the_worker_with_small_processes` in `tests/test_small_machine.py`.

**Cost:** Such a run now loses a process where the neighbour did. A process outside the sandboxes that holds over three quarters of the machine can be killed before theirs.
While one tenant holds half of a worker, a background thread measures the sandboxes whose `MemorySize` is that large, for at most 2% of a core.
