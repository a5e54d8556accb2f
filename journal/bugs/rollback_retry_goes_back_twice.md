# `rollback` asked for another try, which went back twice

**Showed:** With no owner, `rollback` exited 6, "try again", though its change was saved.

**Cause:** Every failure of the cluster's had that code, and a rollback is relative.

**Fix:** Unless the answer says that nothing was changed, `rollback` exits 1 and names the commands that are safe to repeat.

**Test:** `test_a_rollback_that_may_have_been_saved_does_not_ask_for_another_try` in `tests/test_commands.py`.

**Cost:** None.
