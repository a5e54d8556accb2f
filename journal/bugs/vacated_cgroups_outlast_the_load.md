# Vacated cgroups outlasted the load by minutes

**Showed:** In an audit of four workers on a very busy machine, one had 2,603 cgroups when the load ended, and still 666 after 80 s. The audit
allows 32 more than at the start.

**Cause:** The janitor paused for 20 times as long as each removal had taken, times the number of workers, even when no start needed the lock.

**Fix:** The factor is 3 once a worker has had no start for 10 s.

**Test:** `a_quiet_worker_removes_the_largest_backlog_within_half_a_minute` in `janitor.rs`. It checks the pause alone.

**Cost:** Quiet workers' removals can hold the kernel's cgroup lock for up to a third of the time, for some seconds, and so slow another worker's starts.
