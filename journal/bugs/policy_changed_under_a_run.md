# Event settings that changed during a run were ignored when it ended

**Showed:** A destination or more retries were acknowledged while an event ran. When the run ended, the event got no record, or
was given up.

**Cause:** An attempt was settled by the policy that was read before it began.

**Fix:** The dispatcher asks the owner again when the run has ended. If an alias has moved meanwhile, the version that ran still
decides. If the owner has no answer within 8 s, the earlier policy applies.

**Test:** `test_settings_that_change_during_a_run_decide_what_follows_it` in `tests/test_event_attempts.py`.

**Cost:** Another request to the owner for each run. With the one before the run, 10,000 events took the placement node 410 ms of CPU
and not 190, and the dispatchers 680 and not 450 (medians of three on a busy machine). They drained as fast, at the tenant's rate.
