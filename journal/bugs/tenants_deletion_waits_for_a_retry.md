# A tenant's deletion waited for a failed event's retry

**Found by:** A model testing the operator's tools.

**Showed:** `tenant delete` took 57 s, and said all along that one event was left.

**Cause:** The deletion waits until the tenant's events have become dead letters, and an event is looked at only when it is due.

**Fix:** Once the tenant has no functions, each of the deletion's steps makes all its events due.

**Test:** `test_a_deletion_does_not_wait_for_a_failed_events_retry` in `tests/test_tenant_deletion.py`.

**Cost:** Each of those steps goes through the shard's waiting retries.
