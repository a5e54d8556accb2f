# A run that another program kills can count as the function's failure

Open for a runtime that is killed alone, and for `SnapStart` clones before Linux 6.12 or without Landlock.

**Showed:** `kill -9` of a sandbox's init gave `Runtime.ExitError`, and cost an event an attempt.

**Cause:** A death is the function's [unless there is evidence that a tenant can't forge](../sandbox-processes.md#whose-failure-a-death-is), and only Linux 6.15 tells how a stranger's child has died.

**Fix:** The worker leaves one byte in init's end of the output socket, and init reads it as its last act. A socket that is closed with unread bytes resets its peer. So on an older kernel, a reset shows that init did not end by itself.

**Test:** `test_a_kill_by_another_program_is_not_the_functions_error_on_an_old_kernel`.

**Cost:** One write for each start. On those kernels, a crash of init is the platform's failure too.

## A whole cgroup, and `SnapStart`

**Cause:** `cgroup.kill` can reach the runtime first, and init reported that before it died too. And a `SnapStart` template could kill its clones' inits, so their deaths proved nothing.

**Fix:** After a runtime's `SIGKILL`, the worker waits 250 ms, within the run's time, to see whether init is killed too. A `SnapStart` template is put in Landlock's scope for signals, and its clones' inits are outside it.

**A bug in the fix:** `kill(1, ...)` then failed in those clones, where it had done nothing. The filter now answers it.

**Test:** `a_killed_run_is_the_platforms_failure_unless_its_tenant_could_have_killed_it`, which kills whole cgroups again, and `test_a_kill_that_reaches_the_runtime_before_init_is_not_the_functions_error`.

**Cost:** A function that kills itself with `SIGKILL` gets its error 250 ms later. By reading, a hostile `SnapStart` template that gets its own init killed for memory takes its clones along, and their events are then tried again. A default template that leaves its watch could already do that.

## The rest

A wait status does not say who sent a signal, and a tenant can signal its own runtime. So the worker now sees the same in both cases. That does not show that no fix is possible: the filter could let init see the tenant's own kills.
`test_a_kill_of_the_runtime_alone_by_another_program_is_not_the_functions_error` is expected to fail. None of these was built.

| Option | Why not |
|---|---|
| Take every such death for the platform's | Any tenant could raise the operator's alert, and earn extra runs |
| Have init see each `kill` | It could then [fail with `EINTR`](signal_interrupts_static_programs.md), just when children's signals arrive. Timers, `RLIMIT_CPU` and a child's exit signal can send `SIGKILL` too |
| Trace the runtime | A tracer learns the sender of all but `SIGKILL`, and every signal and new thread would wait for it |
| Believe a kill while the template is frozen | It is never frozen during a sale |
