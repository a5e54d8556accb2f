# Starting a Worker could crash or hang a Node 24 clone

**Found by:** a model working on the core, as one failure of the differential test on a busy machine.

**Showed:** On four busy cores, 14 of 119 runs of the case "a worker" failed. V8 stopped with `Check failed: old_state.IsParked()`, or hung.

**Cause:** A clone has its own pid namespace, so a new thread could get the ID that a restored thread had in the template. As we recall its source, V8 keeps each thread's first ID, and its recursive locks know their owner by that. Two threads would then both hold one lock. It showed after [a fourth thread was restored](node_clone_hangs_in_setgid.md), which moved a Worker's ID. IDs could be the same before that too.

**Fix:** A clone uses up the template's thread IDs, with threads that exit at once, before it restores any. The same case then failed in none of 56 runs.

**Test:** `no_thread_of_a_clone_has_an_id_of_its_templates`.

**Cost:** A few short-lived threads for each Node clone: one for each ID that its template had used.
