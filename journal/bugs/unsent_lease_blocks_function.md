# A lease that was never sent blocked its function

**Showed:** An idle worker froze, and the next invoke was granted a lease there. The offer lapsed and the lease went back, yet the function,
with a limit of 1, got 503 until its timeout had passed.

**Cause:** `Request::Unused` meant both "never sent" and "sent, with no answer", so the owner always waited for the host.

**Fix:** It says which. A lease has one holder, so the slot of an unsent one is freed at once. The seat can be leased again, since its next
serial is higher.

**Test:** `a_lease_that_was_never_sent_frees_its_slot_without_its_host` in `crates/proof/src/stories/routine.rs`. The clause
`free-only-unsent-leases` shows that the simulator notices if a sent lease is freed too.

**Cost:** A change to the protocol.
