# Open: a backup has no logs or queued events, and two lost disks lose data

**Found by:** It was on record in `docs/recovery.md`.

**Logs and events.** Nothing was tried. Logs stay in the bucket, and can be read again after a restore into the same cluster. Events that were queued at a backup have mostly run by the time of a restore, and would run again.

**Two disks, and `trust-peer`.** No fix is possible with three copies. A write must be confirmed while one of three machines is down, so it then has two copies. If those two disks are lost before the third machine is back, nothing has it.
`trust-peer` is the operator's way to go on from that third disk. That argument does not cover five members of etcd, which could outlast two bad disks; that was not tried.

**Test:** `test_a_backup_has_the_logs`, expected to fail.
