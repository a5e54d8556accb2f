# A restore left a backup's lines out of a bucket that had logs of its own

**Found by** a model testing stored data, and in another form by one testing the operator's tools.

**Showed:** The bucket was lost. Monday's backup was restored, a tenant read its log, and then Tuesday's was restored in its place. The log had only Monday's line.
And a log group was deleted by mistake after a backup. The restore into the same bucket brought back the group, and none of its ten lines. Nothing warned of either.

**Cause:** A shard that had segments of its own was left alone. A bucket in the place from which the backup was taken was trusted to have all of its lines, and segments were compared by their ranges alone.

**First fix, which failed:** The two chains' ledgers were compared, and the restore was refused if the bucket's lacked a batch. But a ledger outlasts erasure, so the second case stayed silent.
A refusal by lines would have met nearly every such restore, since some tenant's lines end every day, and left the choice between the backup's lines and the later ones.

**Fix:** The shard is given what it lacks. Batches keep their positions, so each goes into the shard's segment that spans it. That segment gets a twin of a higher level, which replaces it as a merge's result does.
Gaps are filled and damaged segments mended in the same way. The restore deletes no segment, so it can be cut short. It deletes the twin's directory, which is derived data, and writes a claim, which ends a running holder's term.
Replacing the bucket's chain was not built, since it would delete segments under such a holder.

Two cases are refused before anything changes: over 256 MiB of the backup within one segment's range, and lines that the backup's retentions keep behind a marker of expiry. The message says how to get either log.

**Test:** `test_a_bucket_that_went_on_from_an_earlier_backup_takes_a_later_one`, `test_a_restore_brings_back_a_deleted_groups_lines_and_retention`, and `crates/function_logs/src/tests/backups.rs`.

**Cost:** Such a restore reads all of the bucket's segments from before the backup, one at a time, and needs the backup's files for those that were merged since. Lines that had ended are hidden, and erased again.
