# Repeating a restore undid acknowledged changes

**Showed:** A restore was killed when some keys already worked. A tenant deployed, and the second run put the old records
back.

**Cause:** Nothing but `restore` itself read its mark.

**Fix:** Every change of a control node's is refused while the mark is set, and compares the mark's revision as it commits.
Each of a restore's own writes is a compare-and-swap on the mark, so none can land late.

**Test:** `test_repeating_a_restore_that_was_cut_short_undoes_no_change` in `tests/test_backup.py`.

**Cost:** Changes get 503 from the start of a restore until one has finished.
