# Reserving for a busy function gave the tenant's others a false 429

**Found by:** A model testing the core of a synchronous invoke.

**Showed:** In an account of 10, a function with 5 long runs was given a reservation of 5. Every other invoke got 429 until they ended.

**Cause:** Those runs counted in both pools.

**Fix:** They leave the shared pool's count as far as the reservation has room for them, and so do runs that a move left behind. They still take up the shared pool's allowances on their hosts.
So that pool is lent as many, within its recorded limit, and the record is kept until the runs that were granted so have ended.

**Test:** Three stories in `crates/proof/src/stories/usable_hosts.rs`. The judge had the same double count, and counts by the new rule.

**Cost:** None. While a silent host is charged after a takeover, the runs still count in both pools, since that host may have filled the reservation.
