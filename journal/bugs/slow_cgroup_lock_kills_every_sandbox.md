# One timeout behind a busy cgroup lock killed every sandbox

**Showed:** A run that held 300 MB timed out while the kernel's cgroup lock was busy, and the guard killed all of a neighbour's runs.

**Cause:** If init had not ended in 15 ms, the worker waited only for its write to `cgroup.kill`, and kept the guard's timer set meanwhile.

**Fix:** The worker waits for the first of three: init's end, that write, and signalling each process itself after forbidding forks, which takes no cgroup lock. The guard's timer stays set until one of them shows that no code of the run can execute. The guard logs when it fires.

**Test:** `test_a_timeout_while_the_lock_is_busy_kills_no_other_sandbox`.

**Cost:** None.
