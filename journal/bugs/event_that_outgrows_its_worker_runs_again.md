# An event that needed more memory than its worker has ran ten times

**Showed:** On a worker of 400 MB, an event with no retries took 640 MB of its `MemorySize` of 1,024. It ran ten times.

**Cause:** A kill below the function's own limit [is the platform's](machines_oom_kill_is_blamed_on_function.md), and uses no attempt.

**Fix:** If the sandbox had held over a quarter of the worker's memory, and all others hold under an eighth, no neighbour explains the kill.
The answer is still `OutcomeUnknown`, but says that the function took more memory than its worker could give it, and an event uses an attempt.
A run that is killed while neighbours hold more than that is an interruption as before, since nothing shows that it would not fit alone.
Refusing to start a function whose `MemorySize` is more than its worker has was not chosen: most such functions use far less, and run well.

**Test:** `test_an_event_that_outgrows_its_worker_uses_an_attempt` in `tests/test_small_machine.py`.

**Cost:** A run that takes over half of an empty worker within 100 ms is killed though it would have fitted, and that now uses an attempt too.
