# Deleted log groups filled the quota

**Found by:** A model testing the limits.

**Showed:** With 100 of 10,000 groups deleted, a new one was refused.

**Cause:** The quota counted the records of deleted groups.

**Fix:** It counts only groups that exist. The records still count towards the account's bytes, and go at the end of the
retention.

**Test:** `only_groups_that_exist_count_towards_the_quota` in `control/src/logs/groups.rs`.

**Cost:** None.
