# A control node that was paused during a restore deleted the restored logs

**Found by** a model testing the fixes to stored data.

**Showed:** Eight logs had a retention of 30 days, and lines older than the cluster's. One control node was paused for 25 s while they were restored. It then deleted all eight, in two runs of two.

**Cause:** [Backups had just gained logs](backup_has_no_logs_or_events.md). A node dropped its rules only if it saw the restore under way, so this one kept the empty cluster's, which knew no retention.

**Fix:** A catalog with no tenants ends no lines. Expiry also deletes only by rules that are newer than its listing. With the first change alone, the script kept all eight. It was not run with both.

**Test:** `a_catalog_with_no_tenants_ends_no_lines` and `rules_from_before_a_restore_expire_none_of_its_segments`.

**Cost:** The logs of a cluster that has no tenant left stay until it has one again.
