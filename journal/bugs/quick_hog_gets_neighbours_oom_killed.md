# A tenant that grew quickly got a neighbour's run killed

**Showed:** On 800 MB, a tenant took 800 MB at once in 20 processes, within its own `MemorySize`. The kernel killed a neighbour's run of 100
MB, six times of six.

**Cause:** Memory was only polled, every 100 ms, and the machine's OOM killer takes the largest process.

**Fix:** A worker's sandboxes have a hard limit at its equal part of the machine. After each reading, `growth.rs` limits each tenant's
cgroup to what it holds plus most of what is available, so the kernel kills within the tenant that grows. That run gets `OutcomeUnknown`,
also if only a child was killed and the handler then failed. A tenant under three quarters of the largest's holding is not held back. The
same file is written under cgroup v2 (`memory.max`), which has not been run. [A neighbour that allocates at the hog's peak can still
fail](memory_is_overcommitted.md).

**Test:** `test_a_steady_run_outlives_a_tenant_that_grows` in `tests/test_small_machine.py`.

**Cost:** Workers no longer borrow each other's memory, so no run can be larger than 95% of one worker's part. In any 100 ms the largest
tenants can't take the last 15% of that part, or more than 12% of it when less is available. A background thread reads and writes one file
for each busy tenant at each reading, and for every tenant each second.

It also made a regression, which is lessened and [not gone](memory_is_overcommitted.md): on a worker of 800 MB that was full of idle
sandboxes, 4 of 12 honest bursts of 30 cold starts lost a run or two, against 0 of 9 at 7454c13.

**Tried:** The first limit was a floor of 6.5% that only tenants under half of the largest could use. It killed honest bursts on a worker
that was full of idle sandboxes, since eviction keeps only 10% free, and let a sleeping hog get a neighbour's runs killed.
`test_a_new_tenant_is_not_killed_on_a_worker_that_is_full_of_idle_sandboxes` guards against that for one allocation, not for a burst. It also read what was available before
what a tenant held, so a quick hog's growth between the two counted twice.
