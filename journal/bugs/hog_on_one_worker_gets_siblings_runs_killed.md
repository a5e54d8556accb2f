# A hog on one worker got runs on the machine's other workers killed

**Showed:** A run steadily held half of its worker's share, and was killed when a hog on the other worker filled the machine.

**Cause:** Every worker over half of its share freed the machine's whole shortfall.

**Fix:** [The kernel now limits each worker and each tenant](quick_hog_gets_neighbours_oom_killed.md). A hog can't fill the machine any
more, and each worker answers for only its part of a shortfall.

**Test:** `test_a_steady_run_outlives_a_tenant_that_grows` in `tests/test_small_machine.py`.

**Cost:** The same.
