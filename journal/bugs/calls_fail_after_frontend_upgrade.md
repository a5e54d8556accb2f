# Functions' calls failed once a front-end was upgraded under a new worker

**Found by:** a model testing the fixes to invokes. It came of [the worker's lease](reset_call_runs_after_its_retry_was_answered.md).

**Showed:** Front-ends went from 0.3.0 to this release after the workers had. From then on, 36 of 36 calls got 503.

**Cause:** A worker kept a watch without heartbeats for the old front-end, and an idle sandbox's connection kept that alive. The new front-end was told its ID, and waited for a lease that never came.

**Fix:** Each connection goes by its own version. One to an old front-end has no watch, and a watch that finds an old front-end, as after a rollback, dials on.

**Test:** `test_calls_go_on_when_a_frontend_of_the_previous_release_is_upgraded`.

**Cost:** A worker's first connection to a front-end waits for two handshakes in turn.
