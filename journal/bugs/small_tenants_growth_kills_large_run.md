# A smaller tenant's growth got a large run killed

**Showed:** On 800 MB, a run steadily held 380 MB. Another tenant's grew to 360 MB and succeeded, and the first was killed.

**Cause:** When the machine ran short, the worker killed the largest tenant's sandboxes, whoever had grown.

**Fix:** Among the tenants that hold at least three quarters of what the largest does, it kills those of the one that has grown most in the
last few seconds. [A far smaller tenant's growth still costs the largest its runs](memory_is_overcommitted.md).

**Test:** `test_a_steady_run_outlives_a_tenant_that_grows` in `tests/test_small_machine.py`.

**Cost:** None.
