# A new `rate()` rule showed a first run that never happened

**Found by:** A model testing the triggers.

**Showed:** After PutRule and PutTargets, `rate(1 day)` showed a last run at its creation, and first ran a day later.

**Cause:** The first tick came before the rule had a target.

**Fix:** A rule's timer starts again when it gets its first target. No tick from a time without targets is shown as a run.

**Test:** `test_a_new_rules_first_tick_waits_for_its_target_and_is_still_shown_after_a_change` in `tests/test_tick_losses.py`.

**Cost:** None.
