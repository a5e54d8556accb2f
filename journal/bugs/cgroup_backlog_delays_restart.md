# On a crowded machine, vacated cgroups piled up and delayed a worker's restart

**Showed:** In three audits that ran at once beside a long one, at a load of up to 276. Workers gained about five cgroups a second, to as many as 3,721, and had up to 2,935 left 80 s after the load.
They went once the machine was quiet. Five workers that were killed or lost their disks were not ready within a minute: 256 cgroups took 16 s, and 2,000 or more 75 to 100 s. In a single audit a restart takes 1 to 8 s.

**Cause:** By reading. The janitor paused 80 times as long as a removal took, however far behind it was, and 16 workers shared a lock that each took to be shared by four. And `make_root` waited until every cgroup of
its predecessor was removed, where it needs only their processes to be dead.

**Fix:** A new worker freezes and kills its predecessors' trees, waits until they are empty, and removes them while it serves. Once a vacated cgroup has waited 45 s, the janitor pauses only as long as a removal takes.

**Test:** `a_new_worker_does_not_wait_until_the_last_ones_cgroups_are_removed` in `lifecycle/machine.rs`, which can hold up a removal only on cgroup v1, and
`each_is_removed_within_a_minute_though_the_lock_is_busy_and_starts_go_on` in `janitor.rs`, which is arithmetic. Each failed without its half of the fix.
The second replaces an expected failure that asked for the impossible: 2,000 removals of 35 ms within a minute, which take 70 s with no pause at all. It keeps those three numbers, and lets the cgroups come at the rate that was seen.
With 2,000 cgroups on a calmer machine, a killed worker was ready in 0.5 to 0.7 s, where it had taken 2. The 75 s were not staged again.

**Cost:** A worker that is behind holds the kernel's cgroup lock for up to half of the time, so several on one machine can hold it nearly always, which was not measured. A restarted one shares it with the removal of its old cgroups. Starts are slower meanwhile.
Thousands that are vacated at once can still take over a minute to go.
