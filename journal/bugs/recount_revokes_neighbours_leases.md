# One tenant's recount revoked another's leases

**Showed:** By reading, and then in the simulator. When a recount had waited 250 ms for a host, every lease of that age there was revoked,
whoever's it was. So a tenant at its limit cost a neighbour's slow invoke a retry.

**Cause:** The fix for [a 429 caused by an abandoned lease](abandoned_acquire_causes_false_429.md) filtered by pool only as a round began.

**Fix:** A recount keeps its pools, and revokes only their leases.

**Test:** `one_tenants_recount_revokes_no_lease_of_anothers` in `crates/proof/src/stories/routine.rs`, and the clause `revoke-only-the-pools-strays`.

**Cost:** None.
