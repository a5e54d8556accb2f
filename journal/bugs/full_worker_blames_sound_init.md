# An init that failed for want of the worker's memory was blamed on the function

**Found by:** a model checking a record of calls on a full worker, with cgroup v1.

**Showed:** Cold starts of a sound function gave `Runtime.ImportModuleError` and the like, and used up events' attempts.

**Cause:** Only a run asked whether its tenant had been refused memory meanwhile.

**Fix:** Init asks the same question, by the same function, and its outcome is then the platform's failure.

**Test:** `test_an_init_that_is_refused_memory_is_not_the_functions_failure`.

**Cost:** Nothing.
