# A test of timeouts assumed that its thread never stalls

**Showed:** At a load of 130, `a_run_is_stopped_at_its_end_and_never_begun_after_it` once got `OutcomeUnknown` ("its worker was held up") for a timeout.

**Cause:** That is the right answer of a worker that has stood still for over 200 ms, and the test's thread is the worker's loop. [A process for each test](two_tests_assumed_no_stall.md)
ended the stalls that the tests caused, but not those of a starved machine.

**Fix:** The test times its own thread. It takes that answer only if it has itself seen over 200 ms of stalls during the run, and otherwise demands the timeout. It makes one
attempt, with the same 300 ms, and now also checks that the run was not stopped early.

**Cost:** None.
