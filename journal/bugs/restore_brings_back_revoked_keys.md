# A restore brought back revoked keys

**Found by:** It was on record in `docs/recovery.md`.

**Showed:** A tenant's key that was revoked after the backup worked again.

**Cause:** Only etcd knew of the revocation.

**Fix:** Control nodes copy each revocation to the bucket as they see it, and a restore leaves those keys out. Only keys that a
backup may hold are recorded.

**Test:** `tests/test_restore_checks.py`.

**Cost:** An empty object for each backup, and for each such key and control node.

**Not done, or tried in vain:** If the bucket is lost with etcd, nothing is left that knows.
Comparing the keys once a second missed one that was made, saved and revoked within that second.

**A gap in that fix,** found by a model testing the operator's tools: a new cluster in the same bucket has another prefix, and so saw no record. A restore now derives the old prefix from the old seal key,
and copies the record first. The test is in `tests/test_bucket_losses.py`.

**Another,** from the same model: revocations that the bucket had yet to take were only in memory. They now wait on each control node's disk too, so one is missed only if all of those
lose their disks ([a later fix](waiting_revocations_are_lost.md) closed the moment before that write). The test is in the same file.

**A third,** from the same model's reading: a key is recorded only if a backup may have it, and a backup went on if a full bucket refused its note. The note then goes to etcd, and a backup that neither takes fails.
The test is `test_and_after_a_backup_of_which_the_bucket_took_no_note`.
