# A restore reported success without the backup's history

**Found by:** Models testing the bucket and the operator's tools.

**Showed:** Monday's backup and then Friday's were restored into one bucket, and usage stayed at Monday's 10 of 100 invokes. A
trial tenant in the same shard did the same (`restore_after_trial_drops_usage`, `second_restore_keeps_older_history`,
`restore_after_trial_drops_history`).

**Cause:** A shard with any manifest was taken to have the backup's counts.

**Fix:** `usage/src/lineage.rs` compares the two ledgers. The bucket's history is kept if it has all of the backup's batches,
replaced if the backup has all of its, and added to if they share none. Otherwise the restore is refused before it writes. Ledgers
forget after 30 days, so each restore also leaves marks that never expire. A restore is an ordinary round of compaction, and so is
safe beside running control nodes.

**Test:** `crates/usage/src/tests/restores.rs`, and `faults.rs` beside it, which spoils each call of a restore, of intake and of
compaction in turn.

**Cost:** A bucket in which a restored tenant has run since refuses a later backup of the old cluster, until `usage/` is moved
away. If the books of reconciliation are replaced, a trial's minutes can be warned of.

**Not done, or tried in vain:** Merging histories that have diverged: tables don't say which batches they add up, so the common
part can't be subtracted.
