# In a static program, a signal can interrupt a call that does not wait

Open.

**Showed:** `flock`, `F_OFD_SETLK`, `bind`, `listen` and `connect` now and then fail with `EINTR`, in a program that does not go through the shared C library and
whose signal handler lacks `SA_RESTART`. Go's handlers have that flag, and so do those of `signal()`.

**Cause:** The kernel lets a signal interrupt a call that waits for init to take it up.

**Tried:** [Making the call again](signal_interrupts_flock.md), which reaches only dynamically linked programs. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV`, which is set, and
covers only the time after init has taken the call up; the kernel has no flag for the time before. And the filter can't let the harmless calls pass, because it sees a
descriptor's number and not its file.

**Test:** `test_a_signal_interrupts_no_call_of_a_static_program_either`, expected to fail. It stops init, so the signal surely comes in that time.

**Weighed, and not built:** Landlock could replace init for `bind`, and inodes of a sandbox's own for `flock`. But `connect` must stop, so that its socket can be swapped. The only stop that no signal ends is a tracer's, and then every
signal and new thread would wait for init.

`SECCOMP_RET_TRAP` needs a handler inside the program, which `execve` removes. Forcing `SA_RESTART` on every handler would break programs that end a `read` with an alarm.
