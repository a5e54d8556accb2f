# A restore dropped the retention of a group that was deleted after the backup

**Found by** a model testing the operator's tools.

**Showed:** A group had a retention of 3 days, and was deleted after the backup. It came back with none, and `restore` said that it had been given a longer one.

**Cause:** [A restore keeps a later, longer retention](restore_shortens_retention.md). A group that the bucket's record lacked was taken for one whose retention had been removed, and so for one with the cluster's seven days.

**Fix:** Only the groups in the record are lengthened. A removed retention is in it.

**Test:** `test_a_restore_brings_back_a_deleted_groups_lines_and_retention`, and `a_retention_that_was_removed_since_the_backup_is_lengthened_and_that_of_a_deleted_group_is_not`.

**Cost:** A group that was deleted and then made anew with no retention gets the backup's.
