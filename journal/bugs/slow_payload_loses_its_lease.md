# An invoke whose payload took over 2 s to reach its worker never ran

**Found by:** The model that fixed [bursts of large invokes](large_invokes_livelock_on_modest_link.md).

**Showed:** Invokes of 5 MB on a link of 8 Mbit/s were sent again and again, and got 503 after their timeout of 60 s.

**Cause:** The worker saw a lease only with its payload's last byte. An owner revokes a lease that is unused after 2 s, or after 250 ms if its pool is full.

**Fix:** A run with over 64 KiB goes ahead of its payload. The worker accepts the lease, counts the payload's memory, finds a sandbox, and waits. It refuses the run if the payload is not whole 200 ms before the deadline,
or if the link closes or is silent for 3 s. That wait counts as the platform's delay.

**Test:** `tests/test_slow_link_to_worker.py`. The simulator has no payloads.

**Cost:** One more message for a large invoke, on links of version 11. The sandbox is held while the payload arrives.
