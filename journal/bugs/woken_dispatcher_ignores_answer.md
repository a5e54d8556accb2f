# A dispatcher that woke after a run's deadline ignored the answer that was waiting

**Found by** CI, before any release.

**Showed:** `test_a_dispatcher_that_wakes_from_a_pause_does_not_undo_a_redrive` failed once, with a pause of 10.5 s. With that pause forced, the run counted as interrupted in four tries of four, and in none of four at b475283b. So a finished event could run again.

**Cause:** A deadline yields once, so that sockets are read first. The loop that keeps a running event hidden polls the call twice in a row, which ends that yield at once.

**Fix:** After a stall, the yield is made in a task of its own.

**Test:** That test, with `outlasts_deadline`.

**Cost:** One short task for each deadline that is noticed 200 ms late.
