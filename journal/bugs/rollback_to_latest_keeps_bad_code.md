# A rollback to `$LATEST` kept the bad code live

**Showed:** With an alias on `$LATEST`, `deploy` and `rollback` both exited 0, and the alias ran the new code.

**Cause:** `$LATEST` was treated as a fixed version.

**Fix:** `deploy` refuses an alias that points at `$LATEST`, and a rollback to it gets 409.

**Test:** `test_deploy_and_rollback_do_not_take_latest_for_a_fixed_version` in `tests/test_commands.py`.

**Cost:** Such an alias must be pointed at a version before its first `deploy`.
