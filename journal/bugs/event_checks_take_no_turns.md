# A flood of events could queue without bound at an owner

**Showed:** A23, from reading. The check that an owner makes of each event was not queued by tenant.

**Cause:** Only requests for leases passed through a front-end thread's window of 2,048, so any number of checks could be ahead of
another tenant's lease.

**Fix:** Checks take places in that window, whose queue is fair, and keep them until the owner answers. One that waits is still
answered from etcd after 50 ms.

**Test:** `a_flood_of_events_waits_for_a_slow_owner_here_and_others_pass_it` in `crates/invoker/src/owners.rs`.

**Cost:** A tenant's events and its synchronous invokes now share its part of the window.
