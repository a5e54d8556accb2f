# A smaller tenant's growth got a large run killed

**Showed:** On 800 MB, a run steadily held 380 MB. Another tenant's grew to 360 MB and succeeded, and the first was killed.

**Cause:** When the machine ran short, the worker killed the largest tenant's sandboxes, whoever had grown.

**Fix:** [The kernel now limits each worker and each tenant](quick_hog_gets_neighbours_oom_killed.md). The one that grows is stopped before
the worker has to kill. Something remains: a tenant that holds under half as much as the largest may still grow into the floor, and the
largest then loses runs. With overcommitted memory one of the two must fail, and the other choice lets one large run fail every small
tenant.

**Test:** `test_a_steady_run_outlives_a_tenant_that_grows` in `tests/test_small_machine.py`.

**Cost:** The same.
