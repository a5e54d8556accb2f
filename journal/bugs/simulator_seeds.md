# Six seeds of the simulator failed

**Showed:** 3700001818 and 3700006611 broke `NoThrashing`. 1700008774, 1700016735 and 1100101834 broke `ServiceResumes`. 3100100601 broke
`NoNeighbourHarmed`.

**Cause:** In the first two, an evicted provisioned sandbox was started again whenever its last size would fit, and outgrew that room again.
In the next three the test was wrong: `fill` expected a tenant beyond its share to get seats that other tenants' sandboxes in use held, or
that are kept as headroom, which `docs/limits.md` rules out. A second reader agreed, and wrote the correction. In the last, a prewarm took a
small tenant's sandbox in use, because its tenant was not yet a borrower.

**Fix:** A tenant whose provisioned sandboxes are evicted again waits 4 s, then 16 s, then a minute. `fill` still runs at once. It waits,
and then requires the whole limit, only where the judge's own record shows that one more run would have taken a host's last seat or a
sandbox that a tenant was using that had been within its share. The adversary's neighbour is guaranteed both. No prewarm evicts what a small tenant is using.

**Test:** `seeds_that_once_failed_break_no_promise` in `crates/proof`. Any change moves a seed's history, so
`one_that_keeps_outgrowing_its_room_is_replaced_ever_less_often` in `crates/lease` shows the first fix by itself.

**Tried:** At first `fill` excused any `OutOfCapacity` once an equal share had been served, which could round to none. That was weaker than
the test that it replaced. `a_tenant_waits_for_its_whole_limit_only_if_small_tenants_are_using_the_seats` shows the one case that is left.

**Cost:** Provisioned concurrency that hardly fits is short for longer.
