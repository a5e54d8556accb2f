# A call that the relay had reset began after its retry was answered

**Found by:** A model testing the fixes to invokes. It came of [resetting connections to a silent front-end](lost_frontend_times_out_healthy_functions.md).

**Showed:** A front-end was paused for 3.3 s during cold starts. The functions that had called through it retried elsewhere and got their results. Up to 7 of 10 first runs began 2 s after that.

**Cause:** On waking, the front-end renewed those runs' start permits, as it does for a client that has merely hung up.

**Fix:** A thread that has stalled for 1.5 s renews no permit of a run from before. The worker refuses that run, and it is sent again only if its client is still there. For 50 ms after such a stall nothing is sent, so that resets are seen first.

**Test:** `test_a_functions_call_that_was_reset_does_not_begin_when_its_frontend_wakes`.

**Cost:** Those 50 ms, which are a margin and no proof. A front-end that is cut off from only the calling worker does not stall, so such a call can still begin after its reset.
