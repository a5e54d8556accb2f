# Runs that only slept took a neighbour's CPU

**Showed:** On one core, a hog with 110 sleeping runs and a few clones left its neighbour 1 to 5%.

**Cause:** The sleeping runs kept the hog from being a borrower, so its stalls penalized the neighbour, which then had idle priority beside
a busy tenant.

**Fix:** [A tenant that starts no processes is not penalized](neighbours_clones_get_busy_tenant_penalized.md). Nor does it get the mild
quota, or idle priority, while a tenant that its runs exempt is nearly as busy.

**Test:** `a_tenant_gets_no_idle_priority_beside_one_that_is_as_busy_and_has_sleeping_runs` in `cpu_shares.rs`.

**Cost:** No cores are kept idle while such a pair fills a worker.
