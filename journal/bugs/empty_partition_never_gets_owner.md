# An emptied partition never got an owner again

**Showed:** `partition take` moved all hosts out of a partition without tenants. The next `up` failed with "no owner serves partition 1".

**Cause:** Only a host's complaint makes a node bid.

**Fix:** Control refuses to move a partition's last host that has not been drained or retired, as `configure` already refuses a partition
without hosts. A partition that an older release emptied is mended by moving a host back, or by `partition hand-over`.

**Test:** `test_a_partition_keeps_a_host_and_new_tenants_go_where_hosts_serve` in `tests/test_routine_work.py`.

**Cost:** A partition that is not wanted keeps one host.
