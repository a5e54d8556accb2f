# A signal that comes as a wait for a lock begins does not end it

Open.

**Showed:** In `make test-vm`, `a_file_lock_holds_within_its_sandbox_and_reaches_no_other` once ran until its timeout. It limits a `flock` with an alarm of 0.1 s, which is probably what was missed. On real
hardware, 19 or 20 of 20 alarms of about 0.1 ms did not end such a wait in a sandbox. Outside one, all did.

**Cause:** [The preloaded `flock`](signal_interrupts_flock.md) first tries without waiting, and tries again after `EINTR`. That takes a round trip to init. A handler that runs meanwhile is over before the wait begins.
Linux has the same race, but only for the time that it takes to enter a call.

**Tried:** Nothing yet. The first try could block signals, and fail with `EINTR` if the lock is taken and one is pending whose handler lacks `SA_RESTART`.

**Test:** `test_a_signal_that_comes_as_a_wait_for_a_lock_begins_ends_it`, expected to fail.
