# Beside a tenant that filled a worker, a quick init was blamed and billed as a timeout

Fixed.

**Showed:** One tenant's small runs filled 800 MB. Three others' inits each needed 70 MB and 0.2 s. 9 or 10 of 12 got `Sandbox.Timedout` after 3 s, and were billed for that.

**Cause:** Any init that was under way at the deadline was blamed. And room came too slowly: a hundredth of the worker at a time, after 0.2 s of waiting. Each small raise, as when one of the hog's runs ended, began that wait anew.

**Fix:** [An init that was kept waiting gets 503](../withheld-time.md), which 8 of 12 then did. Now the waits of a tenant that is owed memory add up, and one step takes back what all such tenants are owed:
up to an eighth of the worker, or a quarter more than they hold. All 12 then succeeded, in 0.47 to 0.64 s.

**Not built:** taking back the whole eighth. On a worker of 256 GB that would end 32 GB of a sale's runs for a neighbour that wants 10 MB. So a step is at most 128 MB for each of that neighbour's runs.

**Cost:** The tenant that is over its share can lose more runs than its neighbours turn out to need.

**Test:** `all_that_small_tenants_are_owed_is_taken_back_in_one_step` and `a_trickle_of_memory_does_not_keep_a_small_tenant_waiting` in `controller`, and `test_an_init_that_waits_for_a_core_gets_503_and_is_not_billed`.
