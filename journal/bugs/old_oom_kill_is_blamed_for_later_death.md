# An old OOM kill was blamed for a later death

**Showed:** After a subprocess had run out of memory in one invoke, a later `exit(3)` and a kill from outside were both `Runtime.OutOfMemory`.

**Cause:** The count of kills was compared with zero, and before the platform's own records.

**Fix:** Those records come first, for every kind of failure. The count is compared with its value when the run began.

**Test:** `test_a_child_that_ran_out_of_memory_in_an_earlier_run_explains_no_later_death`.

**Cost:** One more file is read as a run begins, at most every 5 ms for a sandbox: about 10 µs.
