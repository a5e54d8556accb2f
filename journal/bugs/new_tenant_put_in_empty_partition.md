# New tenants were put into a partition without hosts

**Showed:** Two of four new tenants could run nothing.

**Cause:** `tenant create` dealt tenants round all partitions.

**Fix:** It deals only to partitions with a host that has not been drained or retired, and refuses a named one that has none. A partition
[can't be emptied](empty_partition_never_gets_owner.md) by moves any more.

**Test:** `test_a_partition_keeps_a_host_and_new_tenants_go_where_hosts_serve` in `tests/test_routine_work.py`.

**Cost:** No tenant can be made while every worker is drained.
