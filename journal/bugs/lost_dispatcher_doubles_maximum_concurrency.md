# A lost dispatcher's runs did not count against `MaximumConcurrency`

**Found by:** The model that fixed the hand-over.

**Showed:** After a dispatcher was killed, its runs went on beside as many new ones.

**Cause:** [A hand-over](restart_doubles_maximum_concurrency.md) tells the successor what is running. A lost dispatcher can't.

**Fix:** After such a takeover, a mapping that has a maximum asks the owner how many of its function's runs began before it, and
counts those until there are none. A long wait for them is shown as a problem.

**Tried:** Counting all of the function's runs but the poller's own. A model testing that fix showed that steady invokes then
stopped the queue for twice the function's timeout.

**Test:** `test_the_runs_of_a_killed_dispatcher_count_against_the_maximum_concurrency` and
`test_a_functions_later_invokes_are_not_taken_for_a_killed_dispatchers_runs` in `tests/test_mapping_progress.py`.

**Cost:** The function's other runs from before the takeover count too, until they end. Meanwhile the owner looks through the
seats of the pool's hosts four times a second.
