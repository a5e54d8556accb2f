# On a machine that was short of memory, a function passed its limit

**Showed:** Another program filled a worker's 600 MB. Handlers outlived their deadlines by 3 to 20 s, and 5 to 8 ran under a limit of 4, since the owner gave their slots away on time.

**Cause:** The guard ran the whole `lanternfish` program, whose pages the kernel had evicted. It also forked two children and opened files before any kill. Its last resort, killing the pid 1 of all
sandboxes, worked only once that process had been given a core to die on.

**Fix:** The guard is [a program of its own](../guard.md), of 360 KB, locked in memory and with real-time priority. Workers' units have `MemoryMin`.

**Test:** `tests/test_guard.py`. It holds every process of the large program with a tracer, in place of a disk that is slow to page them in.

**Cost:** Two more idle processes for each worker.
