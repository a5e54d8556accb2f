# Two tests of the sandbox assumed that their thread never stalls

**Showed:** In a run of `make test`, five variants of `a_run_is_stopped_at_its_end_and_never_begun_after_it` got `OutcomeUnknown` ("its worker
was held up") for a timeout, and one of `shutting_down_the_channel_is_the_functions_error` got `Runtime.ExitError` for a handler that had exited.

**Cause:** Both are the right answers of a worker that has stood still, for 200 ms and for half a second. It showed again in a second run. The
suite ran 32 tests at once, each a whole worker, in one process, and their threads were found waiting for its `mmap_lock` in page faults, on a
mostly idle machine. The holders were forks: each worker makes 18 as it opens, to compile Python's bootstrap. Traced, 21 tests in one process made 441, which held
the lock for 4.7 s in all, and for up to 49 ms each. Why only the clones' variants failed was not found.

**Fix:** So has each test now. The tests, and how many run at once, are unchanged. The suite took 38 s, where it had taken 131 to 224.

**Failed attempt:** Running eight at once, and setting the scene again after a stall. A review found that less strict, and it was undone.

**Cost:** None. A real worker does not stall so, because it forks only when it installs a Python runtime, six times, and never for a sandbox. One that made about 2,000 clones in 40 s, at a load
of over 200, made no fork, and none of its threads was ever found waiting for `mmap_lock`. Looked at every 10 ms, its loop was blocked in the kernel six times, and never twice in a row.
