# A run that another program kills can count as the function's failure

Open for `SnapStart` clones, and for a runtime that is killed before its init. Fixed for kernels before 6.15.

**Showed:** `kill -9` of a sandbox's init gave `Runtime.ExitError`, and cost an event an attempt.

**Cause:** A death is the function's [unless there is evidence that a tenant can't forge](../sandbox-processes.md#whose-failure-a-death-is), and only Linux 6.15 tells how a stranger's child has died.

**Fix:** The worker leaves one byte in init's end of the output socket, and init reads it as its last act. A socket that is closed with unread bytes resets its peer. So on an older kernel, a reset shows that init did not end by itself.

**Test:** `test_a_kill_by_another_program_is_not_the_functions_error_on_an_old_kernel`.

**Cost:** One write for each start. On those kernels, a crash of init is the platform's failure too.

**The rest.** A wait status does not say who sent a signal, and a tenant can signal its own runtime, as a `SnapStart` template can its clones' inits. None of these was built.

| Option | Why not |
|---|---|
| Take every such death for the platform's | Any tenant could raise the operator's alert, and earn extra runs |
| Have init see each `kill` | It could then [fail with `EINTR`](signal_interrupts_static_programs.md), just when children's signals arrive. Timers, `RLIMIT_CPU` and a child's exit signal can send `SIGKILL` too |
| Trace the runtime | A tracer learns the sender of all but `SIGKILL`, and every signal and new thread would wait for it |
| Believe a kill while the template is frozen | It is never frozen during a sale |
| Landlock's scope for signals, around the template | It would do for `SnapStart`, from Linux 6.12 where Landlock is on. It is the one idea that is left |
