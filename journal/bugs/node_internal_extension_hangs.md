# An extension inside Node's own process hung every invoke

**Showed:** Three of three invokes timed out, though the handler had returned at once.

**Cause:** Init held the reply until the extension had asked for its next event. The extension could not, because the bootstrap's blocking read had stopped the event loop.

**Fix:** A function with extensions or a wrapper waits for its next event in the loop. Init also reads a whole reply before it holds it, so that a large one does not block the runtime either.

**Test:** `test_an_extension_may_run_in_nodes_own_process`.

**Cost:** Such a function's timers run between invokes until its sandbox is frozen. Init holds a copy of its reply, which counts as the function's memory.
