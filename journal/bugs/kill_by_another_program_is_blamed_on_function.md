# A run that another program kills can count as the function's failure

Fixed for `SIGKILL` and `SIGTERM`, with [some exceptions](#the-rest).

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

## A runtime that is killed alone

**Cause:** A wait status does not say who sent a signal, and a tenant can signal its own runtime.

**Fix:** The filter shows init every call that could send `SIGKILL` or `SIGTERM`: the six that send signals, `timer_create` with an event, and in a family `PR_SET_PDEATHSIG`. It refuses those signals as a child's to its parent. Init notes the call and lets it through.
If the runtime dies of one, init has seen no such call from the sandbox or its template, and the runtime had no limit on CPU time, then init exits with a code that the worker takes for a kill of init. The tenant can't forge that.

**Two bugs in the fix:** The library at first repeated only some of those calls, so `pthread_kill` could fail with `EINTR` (`test_a_signal_interrupts_no_call_that_sends_one`). `prctl` still can. And its `timer_create` took glibc's oldest version of it before 2.36, so timers crashed programs in older images. A model testing real projects found both. The test of glibc 2.17 now sets a timer.

**Test:** `test_a_kill_of_the_runtime_alone_by_another_program_is_not_the_functions_error` and `test_a_function_that_kills_its_own_runtime_is_blamed_however_it_does_that`.

**Cost:** Such calls wait for init, so a signal can [interrupt them](signal_interrupts_static_programs.md) in a static program that one of our runtimes starts. The preloaded library repeats them for others. The filter now depends on the function, and so is installed during a start and not before it. That was not measured.

## The rest

| The function is still blamed | Why |
|---|---|
| Once its sandbox has sent either signal, even to a child | A number that names a child when init looks can name a thread of the runtime when the kernel does |
| In an image, `provided` or an added runtime | Their programs may not load our library, and a shell's `kill` could then fail with `EINTR`, just when its children's signals arrive |
| With extensions | Init itself then signals the runtime |
| For any other signal, or if the runtime handles `SIGTERM` and exits, as Node and Java do | The kernel sends the others for the function's own faults, and an exit is the function's |
| If a `SnapStart` clone's init is killed, before Linux 6.12 or without Landlock | Its template could have done that |

Taking every such death for the platform's would let any tenant raise the operator's alert, and earn extra runs. A tracer would learn the sender of all but `SIGKILL`, and was not tried: every signal and new thread would wait for it. `test_nor_is_it_once_the_function_has_killed_a_child` is expected to fail.
