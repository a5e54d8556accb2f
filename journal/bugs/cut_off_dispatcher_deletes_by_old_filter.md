# A dispatcher that was cut off from etcd deleted messages by a replaced filter

**Found by:** A model testing the triggers.

**Showed:** 18 to 27 of 60 messages that were sent 2 s and more after a filter was widened were deleted with no run.

**Cause:** A change is acknowledged once the tenant's owner has it. Pollers went by the dispatcher's own copy of the catalog.

**Fix:** `Mirror::current_for` gives a catalog with every acknowledged change to an account. It asks the owner for the revision of
the account's last change, and after 50 ms etcd as well. A poller calls it after it has read messages and before it drops any, and
starts no run by settings that were last confirmed over 0.5 s ago. Meanwhile SQS messages stay hidden, and after 3 s the wait is
shown as a problem.

**Rejected:** Stopping whenever etcd is out of reach, which would stop every queue with the control plane. Comparing whole
catalogs' revisions, by which any other tenant's change would stop a cut-off dispatcher.

**Test:** `test_dispatchers_that_have_missed_a_change_drop_nothing_by_the_old_filters` in `tests/test_mapping_losses.py`.

**Cost:** One round trip to the owner for each answer that has messages. With an owner of 0.3.0, which can't be asked, it is 50 ms
and a read of etcd, and mappings wait while etcd is down. A dispatcher that has missed any change to an account holds that
account's mappings until it reaches etcd or hands the shard over.
