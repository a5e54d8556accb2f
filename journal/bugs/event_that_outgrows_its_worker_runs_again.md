# An event that needed more memory than its worker has ran ten times

**Showed:** On a worker of 400 MB, an event with no retries took 640 MB of its `MemorySize` of 1,024. It ran ten times.

**Cause:** A kill below the function's own limit [is the platform's](machines_oom_kill_is_blamed_on_function.md), and uses no attempt.

**Fix:** Such a kill uses an attempt if the function's `MemorySize` is more than its worker has, the sandbox had held over a quarter of the
worker's memory, and three quarters of it are available without that sandbox. The answer is still `OutcomeUnknown`, but says that the function
took more memory than its worker could give it. Any other kill is an interruption as before, since nothing shows that it would happen again.
Refusing to start a function whose `MemorySize` is more than its worker has was not chosen: most such functions use far less, and run well.

**Test:** `test_an_event_without_retries_that_outgrows_its_worker_runs_once` in `tests/test_small_machine.py`, and
`test_an_event_that_outgrows_its_worker_uses_an_attempt` and `test_but_not_one_that_another_process_left_no_room` there.

**Cost:** A run of such a function that takes over half of an empty worker within 100 ms uses an attempt too, though it might have fitted had it grown slowly.

**Tried:** The first version ignored `MemorySize`, and counted only the worker's other sandboxes as being in the way. It gave up an event
that fitted, when another process of the machine held memory for a few seconds.

**Beside busy neighbours it still runs ten times,** and that is no bug. On 600 MB, beside five runs of 32 MB, it became a dead letter with the cause
`Interrupted` and 10 attempts, and none of the neighbour's 45 runs failed. [events.md](../../docs/events.md#how-tries-are-counted) says so of a lost sandbox, as it did
at 7454c13. The handler has not failed, so the tenant's retries (P33) do not apply. And until it is killed, such a run is exactly like one that would have stopped
growing just afterwards, and so fits once its neighbours have ended. That one must use no attempt (P32), so neither can.
