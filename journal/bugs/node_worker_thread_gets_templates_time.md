# A Worker in a Node clone had the template's time

**Found by:** a model testing clones against fresh processes.

**Showed:** `performance.timeOrigin + performance.now()` in a Worker was behind by the template's age.

**Cause:** A clone moved Node's monotonic origin, but mended the time of day only in the main thread's JavaScript.

**Fix:** A clone moves both native origins, in the process's variables and in the main thread's `Environment`. That class's layout is private, so the pair is found by its value. A build in which it is not found is not cloned.

**Test:** "the clocks of a Worker and of the collector", in `tests/functions/node_imports/cases.txt`.

**Cost:** Nothing.

**Tried:** Moving `performance.nodeTiming` too was weighed. Its figures are in a private array that can be reached only by following guessed pointers, so they stay the template's.
