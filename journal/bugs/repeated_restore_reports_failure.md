# A finished restore failed when it was repeated

**Found by:** A model testing the operator's tools.

**Showed:** Killed after its last write and run again, it said "this cluster has tenants".

**Cause:** The last write erased the backup's fingerprint.

**Fix:** That write also records which backup was restored. The same restore then succeeds, and says that nothing was changed.

**Test:** `tests/test_restore_checks.py`.

**Cost:** None.
