# A failure target that was both `DeadLetterConfig` and `OnFailure` could not be changed

**Found by:** A model testing the clients.

**Showed:** A module that named one function as both applied, but failed once that function was renamed.

**Cause:** A failed event left one record, so two different targets were refused. The change takes two calls, and has two between them.

**Fix:** As on Lambda, each target gets a record, and nothing is refused. That holds from cluster version 11.

**Test:** `test_a_dead_letter_target_gets_the_event_or_is_refused` in `tests/test_secrets.py`.

**Cost:** A field in the owner's answer about an event's terms.
