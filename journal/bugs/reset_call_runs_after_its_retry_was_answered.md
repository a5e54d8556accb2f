# A call that the relay had reset began after its retry was answered

**Found by:** A model testing the fixes to invokes. It came of [resetting connections to a silent front-end](lost_frontend_times_out_healthy_functions.md).

**Showed:** A front-end was paused for 3.3 s during cold starts. The functions that had called through it retried elsewhere and got their results. Up to 7 of 10 first runs began 2 s after that.

The same happened if the front-end was not paused, but cut off from only the calling worker.

**Cause:** The front-end renewed those runs' start permits, as it does for a client that has merely hung up. If it was cut off, it never even saw the reset.

**Fix:** The worker answers each heartbeat with a lease: it resets nothing until 2 s after that heartbeat was sent, by the front-end's own clock. No start permit of a function's call outlasts
that lease. A run that is refused for this is sent again if the lease is extended, and holds no slot meanwhile. A worker that has found silence never extends that lease again.
When its last connection closes without a reset, it extends it for ever, so that a function which hangs up is treated as any client is.

**Tried:** At first a thread that had stalled for 1.5 s renewed no permit, and sent nothing for 50 ms, so that resets were seen first. That was a margin and no proof, and a front-end that is cut off does not stall. It is gone.
Holding the reset back until the front-end must have noticed the silence too, and its longest permit has expired, would take 9 s, which is more than most functions' timeouts.

**Test:** `test_a_functions_call_that_was_reset_does_not_begin_when_its_frontend_wakes` and the two after it, in `tests/test_late_starts.py`.

**Cost:** While a calling worker is paused for over 1.5 s, its functions' calls don't begin. Nor does one whose sandbox needs a permit of 2 s or more to take its event.
