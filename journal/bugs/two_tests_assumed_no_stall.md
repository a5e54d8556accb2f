# Two tests of the sandbox assumed that their thread never stalls

**Showed:** In a run of `make test`, five variants of `a_run_is_stopped_at_its_end_and_never_begun_after_it` got `OutcomeUnknown` ("its worker
was held up") for a timeout, and one of `shutting_down_the_channel_is_the_functions_error` got `Runtime.ExitError` for a handler that had exited.

**Cause:** Both are the right answers of a worker that has stood still, for 200 ms and for half a second. It showed again in a second run. The
suite ran 32 tests at once, each a whole worker, in one process, and their threads were found waiting for its `mmap_lock` in page faults, on a
mostly idle machine. The likely holder is the others' forks. A real worker has a process to itself.

**Fix:** The suite runs eight tests at once, and is no slower. The two tests also watch their own thread during the invoke. If it stalled, they
discard the outcome unseen and set the scene again, at most five times. Their limits and assertions are unchanged.

**Cost:** They no longer notice a stall of the worker's own making, unless it happens every time.
