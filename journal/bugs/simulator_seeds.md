# Six seeds of the simulator failed

**Showed:** 3700001818 and 3700006611 broke `NoThrashing`. 1700008774, 1700016735 and 1100101834 broke `ServiceResumes`. 3100100601 broke
`NoNeighbourHarmed`.

**Cause:** In the first two, an evicted provisioned sandbox was started again whenever its last size would fit, and outgrew that room again.
In the next three the test was wrong: `fill` expected a tenant beyond its share to get seats that other tenants' sandboxes in use held, or
that are kept as headroom, which `docs/limits.md` rules out. A second reader agreed, and wrote the correction. In the last, a prewarm took a
small tenant's sandbox in use, because its tenant was not yet a borrower.

**Fix:** A tenant whose provisioned sandboxes are evicted again waits 4 s, then 16 s, then a minute. `fill` still runs at once. Only if
every failure is `OutOfCapacity` and the tenant had its share, it waits until others' sandboxes are no longer in use, and then requires the
whole limit with no excuse. No prewarm evicts what a small tenant is using.

**Test:** `seeds_that_once_failed_break_no_promise` in `crates/proof`. Any change moves a seed's history, so
`one_that_keeps_outgrowing_its_room_is_replaced_ever_less_often` in `crates/lease` shows the first fix by itself.

**Cost:** Provisioned concurrency that hardly fits is short for longer.
