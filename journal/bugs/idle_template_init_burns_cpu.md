# An idle template kept its init busy

**Showed:** A function that was never invoked kept two cores busy, by connecting from a process with 800 copies of a huge `epoll` set.

**Cause:** A template's init is never frozen, was never capped, and read every set in full for each `connect`.

**Fix:** It reads at most 2 MB about sets for one call, and then fails it with `ENOBUFS`. The warden caps it like a sandbox. Calls that it has already taken still finish after the template is frozen: one for each of at most 256 threads.

**Test:** `test_init_does_only_so_much_work_for_one_connect`.

**Cost:** None.
