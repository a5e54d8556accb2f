# With Python 3.14, what a pool's workers printed was lost

**Found by:** a model testing clones against fresh processes.

**Showed:** None of ten lines reached the log.

**Cause:** From 3.14 on, workers are new interpreters. They buffered their output until they were killed.

**Fix:** Each loads our bootstrap as `__mp_main__`, which then makes its output line-buffered.

**Test:** `test_what_a_pools_new_interpreters_print_is_logged`.

**Cost:** Nothing.

**Tried:** `PYTHONUNBUFFERED` was weighed. It writes a line in pieces, so workers' lines would mix.
