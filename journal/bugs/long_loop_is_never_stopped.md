# A loop through more than 24 functions was never stopped

**Showed:** 25 functions in a ring each ran 20 times, until the handlers ended it. And a function that was the destination of an
event that it sent ran 17 times.

**Cause:** The trace header kept the counts of the last 24 functions, so each was forgotten before its turn came again. A record
copied the header unchanged.

**Fix:** A function that finds the header full takes over the lowest count, so no count is ever too low. Functions that allow
recursion are not counted. A record counts as a run of its destination, and one too many becomes a dead letter, `RecursiveLoop`.

**Test:** `no_function_of_a_loop_runs_more_than_sixteen_times` in `crates/invoker`, which used to expect a ring of 100 to go on,
and `test_a_run_as_a_destination_counts_in_a_loop` in `tests/test_calls_from_functions.py`.

**Cost:** [A very long chain can be stopped early](long_chain_is_stopped_early.md).
