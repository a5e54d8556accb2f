# A tenant that grew quickly got a neighbour's run killed

**Showed:** On 800 MB, a tenant took 800 MB at once in 20 processes, within its own `MemorySize`. The kernel killed a neighbour's run of 100
MB, six times of six.

**Cause:** Memory was only polled, every 100 ms, and the machine's OOM killer takes the largest process.

**Fix:** A worker's sandboxes have a hard limit at its equal part of the machine. After each reading, `growth.rs` limits each tenant's
cgroup to what it holds plus what is available above a floor of 6.5%, so the kernel kills within the tenant that grows. That run gets
`OutcomeUnknown`. A tenant that others have squeezed keeps a cushion of 1%, and one with under half of the largest's holding may use the
floor, so a hog can't harm others by sitting on it. The same file is written under cgroup v2 (`memory.max`), which has not been run.

**Test:** `test_a_steady_run_outlives_a_tenant_that_grows` in `tests/test_small_machine.py`.

**Cost:** Workers no longer borrow each other's memory, so no run can be larger than about 93% of one worker's part. On a worker that is
full of idle sandboxes, a tenant can grow by only 3.5% of that part in each 100 ms, while those are evicted. A background thread reads and
writes one file for each busy tenant at each reading, and for every tenant each second. Two tenants that grow in the same 100 ms can still
reach the worker's limit, where the kernel takes the largest process.
