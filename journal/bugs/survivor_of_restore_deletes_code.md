# A control node that slept through a restore deleted new code

**Showed:** A node was frozen during a restore in place. When it woke it denied a function made since, and deleted its zip.

**Cause:** Revisions begin again in a new etcd, so the old catalog passed for current.

**Fix:** Each cluster has a record, `incarnation`, whose sealed value is unique. Every probe reads it and every commit
compares it. A node exits when it finds another, or a revision lower than its catalog's.

**Test:** `test_a_node_that_slept_through_a_restore_stops` in `tests/test_backup.py`.

**Cost:** One new record, which an older cluster gets when a control node starts. Nodes also exit after `trust-disk` has set
etcd back, and must be started again.
