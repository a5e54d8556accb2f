# A restore brought back a revoked operator's key

**Showed:** After `key rotate`, a backup and a restore in place, the leaked key worked and the operator's own did not.

**Cause:** Control nodes enter the key in their `operator.json` once, and the marks that say so were not restored.

**Fix:** The marks are restored, and `restore` enters the key in its own `--dir`. It removes a revoked key that a running
control node has entered already, and refuses to run with one.

**Test:** `test_a_restore_keeps_the_operators_present_key_and_not_the_revoked_one` in `tests/test_backup.py`.

**Cost:** None.
