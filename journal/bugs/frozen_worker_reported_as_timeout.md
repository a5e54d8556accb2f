# A silent worker was reported as the function's timeout

**Showed:** A checkout finished while its worker was stopped, and its caller got `Sandbox.Timedout`.

**Cause:** The caller turned its own deadline into that error, for plain and for streamed invokes.

**Fix:** Silence at the deadline is `OutcomeUnknown`. So that a real overrun still reads as one, the worker answers at most 25 ms after the run's deadline, and a sandbox that is slow to die keeps its seat and the guard's timer until it has.

**Test:** `test_a_caller_whose_worker_is_stopped_is_not_told_of_a_timeout`. The audit's `errors_are_true` now compares each timeout with what its witness saw.

**Cost:** A real overrun reads as unknown if its worker's answer takes over 20 to 45 ms to arrive. The worker takes the cgroup lock for a sandbox that has not died in 6 ms, where it waited 15.
