# A neighbour's payloads or templates can get a steady run killed

Open.

**Showed:** On 800 MB, a tenant had a steady run of 100 MB, and invokes that each took 60 MB. The steady run was killed while a neighbour sent 60 events of 6 MB at a time
to a slow init (2 of 2), or kept publishing `SnapStart` versions of 60 MB (2 of 3). Without the invokes of 60 MB it lived, 5 of 5.

**Cause:** Not traced. It looks like [overcommitted memory](memory_is_overcommitted.md): the neighbour fills the worker with pieces that are all smaller than
the steady run, the last of it goes between two readings, and the kernel kills the largest process.

**Fix:** Not fixed.

**Test:** `test_a_steady_run_outlives_a_neighbours_templates`, expected to fail, though not every time. The payloads have no test: one that sent them with boto3 passed, 2 of 2.

**Tried:** Nothing for these two cases alone. [A bound on payloads](payloads_get_neighbours_run_killed.md) narrowed the first, and the attempts on overcommitted memory killed runs that had lived.

**Cost:** None.
