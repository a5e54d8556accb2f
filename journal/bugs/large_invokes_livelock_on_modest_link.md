# A burst of large invokes livelocked the link to a worker

**Found by:** A model testing the fixes to invokes.

**Showed:** Of 16 invokes of 5 MB on a link of 100 Mbit/s, 11 got `OutcomeUnknown` after 30 s, though all need only 6.4 s. The worker refused 69 leases as stale.

**Cause:** An owner revokes a lease that is unused after 2 s. Its run was still in the link's queue, was refused on arrival, and was sent again at the back.

**Fix:** A large payload joins the queue only behind less than 2 MiB. Until then its invoke waits unsent, and trades its lease for a fresh one every 250 ms at most. So one that never gets its turn has a true 503.

**Test:** `tests/test_slow_link_to_worker.py`.

**Cost:** Such invokes are served in no order. A payload that by itself takes over 2 s on its link, as 6 MB do below 24 Mbit/s, [still lost its lease](slow_payload_loses_its_lease.md).
