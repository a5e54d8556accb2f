# Any tenant could bring the CPU penalty down on another

**Showed:** On two cores, a tenant that only computed was held to 0.25 cores when a neighbour started bursts of clones, and its invokes
timed out. The penalty probably also failed 7.2% of an honest sale's buyers.

**Cause:** A clone that waited 20 ms for its cgroups penalized every borrower. That wait says nothing about the borrower, and the
neighbour's own starts cause it.

**Fix:** The penalty is removed. The kernel counts no cgroup's forks, so there is no evidence about one tenant to go by. The mild quota
stays, and is never below a fair share.

**Test:** `test_a_neighbours_clones_cost_a_busy_tenant_no_more_than_its_share` in `tests/test_cpu_shares.py`, and
`no_quota_is_below_a_fair_share` in `cpu_shares.rs`.

**Cost:** A tenant that forks heavily on a full machine slows others' starts again, by holding up the kernel's cgroup lock.
`docs/performance.md` has the hostile sale's figures.
