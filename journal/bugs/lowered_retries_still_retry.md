# An event was retried after its retries had been turned off

**Showed:** An event waited for its retry, zero retries were acknowledged, and it ran again.

**Cause:** The number of retries was looked at only when an attempt failed.

**Fix:** It is also looked at before each try. Such a dead letter has no error, since only the last attempt's is kept.

**Test:** `test_an_event_that_waits_for_a_retry_gets_none_once_retries_are_turned_off` in `tests/test_event_attempts.py`.

**Cost:** None.
