# A backup did not notice that the bucket had lost the end of a log

**Found by** a model testing stored data.

**Showed:** The bucket lost a log's newest segment, and reads got 503. A backup taken before the next write gave no warning, nor did its restore, and the restored log read 200 without that line.

**Cause:** A listing shows a gap only where a later segment follows it. The control nodes remember where each log ends, and the backup did not ask them.

**Fix:** Before it lists, a backup asks every control node and etcd for the ends, and names what the listing lacks. It warns if no control node answers; a refusal would deny a backup to the cluster that most needs one.
The backup records that it is short, so its restore warns too. It also names a gap that is older than seven days, which it had taken for expiry though a group's retention may be longer.

**Test:** `test_a_backup_says_that_the_bucket_has_lost_the_end_of_a_log`, and `a_lost_end_is_named_and_its_restored_log_is_not_called_whole`. The first script held.

**Cost:** A backup waits up to 5 s for a control node that is silent.

The lines themselves are gone from the only place that had them. If [all who knew of them are gone too](lost_end_of_a_log_goes_unnoticed.md), a backup knows no more than a read.
