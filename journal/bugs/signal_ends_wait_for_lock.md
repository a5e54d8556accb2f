# A signal ended a wait for a lock in spite of `SA_RESTART`

**Showed:** `F_OFD_SETLKW`, and `flock` on a read-only file, failed with `EINTR` for any handled signal, Go's `SIGURG` included. Linux makes the call again.

**Cause:** Init does the waiting, and answered `EINTR` whenever it saw a signal pending, even one that was on its way to another thread.

**Fix:** It answers `ERESTARTSYS`, as the kernel's own wait does, so the kernel goes by the handler's flags. That error would reach a thread that no signal has woken, so init also checks
that the caller has gone from interruptible to uninterruptible sleep, which `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` makes it do on a signal.

**Test:** `test_a_signal_ends_a_wait_for_a_lock_only_if_its_handler_asks_for_that`.

**Cost:** None.
