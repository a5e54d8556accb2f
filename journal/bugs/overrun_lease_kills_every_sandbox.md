# One overrun lease cost a worker every tenant's sandboxes

**Found by:** The audit, on a starved machine.

**Showed:** Guards killed all sandboxes and templates 66 times in one run, and building them again starved the workers further.

**Cause:** The guard knew one time, and one process to kill: the keeper of all sandboxes.

**Fix:** The worker lists each run in memory that it shares with the guard, with its cgroup and its time. When the timer fires, the guard kills the cgroups that are due, and then each later one at its own time,
until the worker sets the timer again. A compare-and-swap decides between the guard and a worker that wakes just then, so a sandbox that may be killed is never used again, and its function is not blamed.

Killing a cgroup can wait for the kernel's lock. So a child does it, 300 ms sooner than before, and if it is not done in that time the guard kills everything, as it did. Owners' margins are unchanged.

That still cost every sandbox whenever the lock was busy, as it is in a sale. So a second child now signals each process itself after forbidding forks, which takes no such lock, and the first to succeed is enough.
With root, both have the highest priority.

**The rest has no fix.** If the kernel lets neither child finish in 300 ms, nothing shows that the run is dead, and its owner gives its slot away 0.5 s later without asking. Killing every sandbox is then the only way left to keep the limit.

**Test:** `tests/test_guard.py`, which mounts a pipe over a cgroup's files to make the children wait. The case in which both wait is expected to fail. The starved audit was not run again.
Three tests took "no Python is left under the worker" for "the run is dead", which a template that is spared makes false. They look for any process of the run's own sandbox instead.

**Cost:** One small allocation and three uncontended locks for each run, and 64 bytes for each seat.
