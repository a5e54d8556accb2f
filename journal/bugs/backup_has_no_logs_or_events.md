# A backup had no logs

**Found by:** It was on record in `docs/recovery.md`.

**Showed:** A restored cluster had no lines. That was so even in the old cluster's S3 bucket, since a new cluster has another prefix and key.

**Fix:** A backup copies each shard's chain of segments to its shared folder. A restore seals them again under the same names, so their positions, and with them retentions and deletions, mean what they did.
If the old prefix still has the shard, what follows the backup is copied too, up to any gap or damage. At first its chain replaced the backup's, and a model testing stored data showed that it could lack lines which the backup had. Both commands say what they lack.
Appending the lines as a migration does would have given them new positions, and brought back deleted ones. Control nodes drop their rules when a restore begins, or they would thin old segments by a catalog that knows none of their groups.

**Test:** `test_a_backup_has_the_logs`, `test_that_cluster_has_the_later_lines_too_and_the_longer_retention`, and `crates/function_logs/src/tests/backups.rs`.

**Cost:** The backups' folder needs room for the logs, and each backup reads them all. `--without-logs` leaves them out. A shard that another cluster's tenants have used gets none of the lines since the backup, with a warning.

**Faults in that fix:** a backup [missed the loss of a log's end](backup_hides_lost_end_of_a_log.md), a [second restore left logs out](second_restore_leaves_logs_out.md), and restored logs could [be deleted by a paused node](paused_control_erases_restored_logs.md).

**Events** have [a file of their own](backup_has_no_queued_events.md).

**Two disks, and `trust-peer`.** No fix is possible with three copies. A write must be confirmed while one of three machines is down, so it then has two copies. If those two disks are lost before the third machine is back, nothing has it.
`trust-peer` is the operator's way to go on from that third disk.
That argument does not cover five members of etcd, which could outlast two bad disks; that was not tried.
