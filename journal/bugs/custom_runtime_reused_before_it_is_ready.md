# A custom runtime was given an event before it had asked for one

**Showed:** A runtime that exited or tidied up after its answer failed every second invoke, which its handler never saw. An event with no retries was given up without having run.

**Cause:** Init sent the result at once, which also told the worker that the sandbox was idle.

**Fix:** Init sends an early result, and `ready` when the runtime asks for its next event. The worker keeps the run open until then. If the runtime exits, or has not asked just before the deadline, the result stands and the sandbox is ended.

**Test:** `a_custom_runtime_is_busy_until_it_asks_for_another_event`, in the sandbox crate.

**Cost:** The caller waits for the runtime's tidying, as it does for extensions, because a run's slot and its deadline end with its answer. Java and custom runtimes send one more message for each invoke, of a new kind.
