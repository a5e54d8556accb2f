# No alert for an etcd member that stayed damaged, or was not being scrubbed

**Showed:** A member's scrubs were stopped, and a record in its database was damaged. No alert about it fired or was pending.

**Cause:** No metric told of scrubs. The companion that makes them has no port: etcd uses all three of its node's.

**Fix:** While its last scrub has passed, the companion calls `LeaseLeases` on its member every second. Nothing else does, and etcd
counts the calls. `EtcdNotScrubbed` fires when that count has stood still for 15 minutes.

**Test:** `test_a_damaged_member_that_is_not_repaired_raises_an_alert` in `tests/test_etcd_damage.py`, and a case in `tests/alerts.test.yml`.

**Cost:** One local call a second. Take the new `deploy/alerts.yml` after the etcd nodes have been upgraded.
