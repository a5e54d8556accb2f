# A client got 429 for a run that it had been told was over

**Found by:** A model looking for ways in which load can fail `test_a_timeout_with_a_large_heap_does_not_give_the_next_caller_a_429`. That test failed once at a load of 200, and its message was lost.

**Showed:** In the simulator. A run reaches its worker 70 ms late and overruns. Its client is answered at the deadline, asks again at once, and gets 429 under a limit of one.

**Cause:** A recount leaves out runs whose deadlines have passed. But the host counted the deadline from the run's arrival, which is later than its caller's by the time on the way.

**Fix:** For recounts, the host works out the caller's deadline from the start permit, which says when the run was sent. The handler's own time is unchanged.

**Test:** `a_run_that_reached_its_worker_late_causes_no_429_once_its_caller_is_answered` in `crates/proof`, which `crates/sabotage` shows to fail without the fix.

**Cost:** None.
