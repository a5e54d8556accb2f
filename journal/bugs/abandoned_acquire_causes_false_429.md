# A lease whose invoke was gone caused a 429

**Showed:** A client invoked an idle function with a limit of 1, hung up at once, and invoked again. 144 of 300 second invokes got 429,
though neither ever ran. The documents also admitted such a 429 for 250 ms after a link broke or stalled, and the simulator's judge excused
it.

**Cause:** A recount took every lease for a live invoke, even one that had not reached its host.

**Fix:** A recount names the recent leases, and a host answers only when each has arrived or been revoked. The owner revokes those that are
still missing after 250 ms. [An unsent lease](unsent_lease_blocks_function.md) frees its slot at once. The judge no longer excuses any lease
that was granted before the request.

**Test:** `a_lease_that_is_still_on_its_way_to_a_dead_caller_causes_no_429` in `crates/proof`, and every seed of the simulator, with the
stricter judge.

**Cost:** A 429 waits for the leases that are on their way, usually under a millisecond, and up to 250 ms if a caller has stalled. A
recount's message is longer. A slot that comes free during a recount still goes to an earlier waiter, even if that one's client has just
hung up.
