# A canary made the old version run twice

**Showed:** After `deploy --canary 1` with `retry_on_host_loss`, a worker's pause ran the old version twice.

**Cause:** The setting is a tag of the function, and `deploy` turned it on whatever versions were still in use.

**Fix:** `deploy` marks a version that has the setting in its description, and turns the tag on only if every version that an
alias runs has the mark. `rollback` and `alias` turn it off when they return to one that has not.

**Test:** `test_going_back_to_a_version_takes_away_what_it_was_deployed_without` in `tests/test_commands.py`.

**Cost:** A function gets no second runs until all of its aliases have moved on. `deploy` says so.
