# A second backup that was restored into the same bucket left its logs out

**Found by** a model testing stored data.

**Showed:** The bucket was lost. Monday's backup was restored, and a tenant read its log. Then Tuesday's was restored in its place. The log read 200 with only Monday's line, and nothing warned.

**Cause:** A shard that has segments of its own is left alone, and the read's takeover had written one. A bucket in the place from which the backup was taken was trusted to have all of its lines.

**Fix:** That is now checked, and the restore is refused before it changes anything. Its message says how to get either log.
Positions are random, so two chains that share one share all before it. Where merges have hidden the positions, the ledgers are compared. The lines would not do, since a group's deletion erases some.
A bucket that has a gap or damage there gives a warning, and its reads get 503 as before.

Joining the chains was not built. It would have to delete the bucket's own segments under a holder that may be running.

**Test:** `test_a_bucket_that_went_on_from_an_earlier_backup_refuses_a_later_one`, and in the crate the same with merges, and `a_bucket_that_has_merged_the_backups_lines_with_later_ones_is_whole`. The first script is now refused.

**Cost:** Such a restore takes a step more: moving `logs/` away, or `--without-logs`.
