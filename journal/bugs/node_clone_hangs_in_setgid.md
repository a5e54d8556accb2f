# `process.setgid` hung a Node clone

**Found by:** a model testing clones against fresh processes.

**Showed:** The call never returned, and the invoke timed out.

**Cause:** A clone did not restore the thread that waits to start the debugger. glibc still listed it, and waits for every listed thread to make such a call.

**Fix:** Every thread is restored. A clone also leaves the template's `--no-memory-reducer` out of `process.execArgv`.

**Test:** "a call that every thread must make", in `tests/functions/node_imports/cases.txt`.

**Cost:** One more thread in each Node clone: four, as in a fresh process.
