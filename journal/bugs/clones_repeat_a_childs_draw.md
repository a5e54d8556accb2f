# Clones repeated what a child process or a `Worker` drew at import

**Showed:** A key from `openssl rand`, or a UUID from a `Worker` that had exited, was the same in three of three clones, with `SnapStart` `On`. So were the numbers of a bare `_random.Random()`.

**Cause:** Draws are noted in the template's own memory and main thread. `_random.Random` seeds itself without calling its `seed`.

**Fix:** A child or a `Worker` that has run during init prevents cloning until it is accepted. Children are noticed by the kernel's count of their page faults, and assumed if `SIGCHLD` is ignored. The bare generator is seeded again in each clone.
`multiprocessing`'s key is still shared. It admits a process's own children, and clones can't reach one another.

**Test:** `test_a_child_or_a_worker_that_has_ended_prevents_cloning` and `test_pythons_bare_generator_differs_in_clones`.

**Cost:** An import that runs any program falls back until that is accepted, `ctypes.util.find_library` and `platform.processor` included.
