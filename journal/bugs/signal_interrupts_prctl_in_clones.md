# In a clone, a signal interrupted `prctl`

**Found by:** the model that had mended the calls that send signals, by reading.

**Showed:** Beside a timer of 0.5 ms, about 80 of 2,000 calls of `prctl(PR_SET_PDEATHSIG, SIGTERM)` failed with `EINTR`.

**Cause:** Init [takes note of that call](kill_by_another_program_is_blamed_on_function.md), and a signal can end the wait for init.

**Fix:** The preloaded library makes it again, as it does the others. Its `syscall` does so too, for `prctl` and `timer_create`. [Static programs](signal_interrupts_static_programs.md) are not reached.

**Test:** `a_signal_does_not_interrupt_a_clone_that_asks_to_die_with_its_parent`.

**Cost:** None.
