# A signal that comes as a wait for a lock begins did not end it

**Showed:** In `make test-vm`, `a_file_lock_holds_within_its_sandbox_and_reaches_no_other` once ran until its timeout. It limits a `flock` with an alarm of 0.1 s, which is probably what was missed. On real
hardware, 19 or 20 of 20 alarms of about 0.1 ms did not end such a wait in a sandbox. Outside one, all did.

**Cause:** [The preloaded `flock`](signal_interrupts_flock.md) first tries without waiting, and tries again after `EINTR`. That takes a round trip to init. A handler that runs meanwhile is over before the wait begins.
Linux has the same race, but only for the time that it takes to enter a call.

**Fix:** The first try blocks signals, and fails with `EINTR` if the lock is taken and one is pending whose handler lacks `SA_RESTART`. `F_OFD_SETLKW` does the same.

**Test:** `test_a_signal_that_comes_as_a_wait_for_a_lock_begins_ends_it`, which stops init so that the signal surely comes during the first try. Its first form aimed twenty timers, and failed 3% of the time:
1% of those alarms still come in the last microseconds before the wait, as 0.2% do outside a sandbox, where that form failed too.

**Cost:** Two more system calls for a lock that may wait. In that time a signal for the process goes to another thread, if there is one, as Linux may always send it.
