# No alert for an etcd member that stays damaged, or is not being scrubbed

Open.

**Showed:** A member's scrubs were stopped, a record in its database was damaged, and its `SCRUBBED` was made a day old. No alert about
it fired or was pending.

**Cause:** No metric tells of scrubs. The only signs are the member's log and the time of `data/etcd-N/SCRUBBED`, so watch those.

**Fix:** None has been tried.

**Test:** `test_a_damaged_etcd_member_that_is_not_being_scrubbed_raises_an_alert` in `tests/test_known_issues.py`, expected to fail.
A member whose scrub has found damage, and that waits for the other two before it is repaired, has no test of its own.
