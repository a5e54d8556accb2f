# A much smaller tenant's growth got a sale's runs killed

**Showed:** On 800 MB, a sale had 23 runs of 20 MB. Another tenant's one run grew to 300 MB and succeeded, and several of the sale's were killed.

**Cause:** Any tenant under three quarters of the largest's size could take memory from the largest's runs.

**Fix:** Beyond about a sixth of the worker, a tenant whose sandbox is larger than any of the largest tenant's is itself the one that the
worker kills, if it has grown more lately. Its cgroup's limit stops quick growth at 15%, or at what is available, and if the worker is late, the
kernel's own choice of victim follows the same rule.

**Test:** `test_many_small_runs_outlive_a_smaller_tenants_large_one` in `tests/test_small_machine.py`, and
`a_run_that_grows_takes_no_more_than_a_sixth_from_a_tenant_of_smaller_runs` in `crates/lease/tests/scheduler/memory.rs`.

**Cost:** [The run that grows now fails](memory_is_overcommitted.md), though it is within its fair share. That is one run in place of several.
