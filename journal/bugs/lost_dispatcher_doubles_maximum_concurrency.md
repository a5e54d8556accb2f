# A lost dispatcher's runs did not count against `MaximumConcurrency`

**Found by:** The model that fixed the hand-over.

**Showed:** After a dispatcher was killed, its runs went on beside as many new ones.

**Cause:** [A hand-over](restart_doubles_maximum_concurrency.md) tells the successor what is running. A lost dispatcher can't.

**Fix:** After such a takeover, a mapping that has a maximum asks the owner how many runs its function has, and counts all but its
own until there are none.

**Test:** `test_the_runs_of_a_killed_dispatcher_count_against_the_maximum_concurrency` in `tests/test_mapping_progress.py`.

**Cost:** The function's other runs count too. If those never pause, the mapping has less room, or none, for twice the function's
timeout.
