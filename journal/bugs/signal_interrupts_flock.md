# A signal could interrupt a `flock` that does not wait

**Showed:** About 50 of 8,000 calls failed with `EINTR` under a timer of 500 Hz. On Linux none does. So did `F_OFD_SETLK`, and, as at 7454c13, `bind`, `listen`
and `connect`.

**Cause:** These calls [pass through init](file_locks_shared_between_sandboxes.md), and the kernel lets a signal interrupt them until init has taken them up.

**Fix:** Such a call has not begun, so the library that every dynamically linked program loads makes it again. A lock that may wait is first tried without
waiting. [Static programs](signal_interrupts_static_programs.md) do not load it.

**Test:** `test_a_signal_interrupts_none_of_80_000_flocks_that_do_not_wait`, of which 300 to 540 fail without the library, and
`test_a_signal_interrupts_no_call_on_its_way_to_init` for the other calls.

**Cost:** One more round trip to init for a lock that has to wait.
