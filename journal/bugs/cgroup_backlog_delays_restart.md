# On a crowded machine, vacated cgroups pile up and delay a worker's restart

Open. No fix was tried.

**Showed:** In three audits that ran at once beside a long one, at a load of up to 276. Workers gained about five cgroups a second, to as many as 3,721, and had up to 2,935 left 80 s after the load.
They went once the machine was quiet. Five workers that were killed or lost their disks were not ready within a minute: 256 cgroups took 16 s, and 2,000 or more 75 to 100 s. In a single audit a restart takes 1 to 8 s.

**Cause:** By reading. The janitor pauses 80 times as long as a removal took, and 16 workers shared a lock that each took to be shared by four. And `make_root` waits until every cgroup of
its predecessor is removed, where it needs only their processes to be dead.

**Fix:** Not fixed. A new worker could kill them, wait until they are empty, and leave their removal to the janitor.

**Test:** `a_backlog_is_removed_within_a_minute_though_the_lock_is_busy` in `janitor.rs`, expected to fail. It shows the backlog by arithmetic. Only several audits at once show the slow restart.
