# A vanished host holds its slots until their timeouts

Cut from 15 minutes to 25 s by [lease terms](../zones.md), which are the second thing under *Tried*. The first test below now passes, in `stories/fencing.rs`.

**Showed:** The documents admitted it. Functions that need those slots get 503 for up to 15 minutes, and after a takeover the host's whole
allowances are held. For the same reason a starved owner keeps its partition meanwhile.

**Cause:** A silent host may only be cut off, with its runs going on, and the limit is exact. Leases are not written to etcd, so a successor
knows only the allowances.

**Fix:** Only for hosts that provably run nothing: [a stopped worker](stopped_worker_blocks_next_owner.md), [an unsent
lease](unsent_lease_blocks_function.md) and [a host that vanished without runs](idle_vanished_host_blocks_next_owner.md). `worker retire`
frees the slots at once.

**Tried:** Freeing a host's slots after 30 s of silence. The first test below then passes, but with the host cut off and not dead, the judge
finds two runs under a limit of one. Killing runs when their host has had no owner for some time would be safe, but would cut runs short
in an outage of placement, which was then promised not to happen. Lease terms now do so after 20 s. Letting a starved owner go anyway [was measured](../hand-overs.md): ten small functions that had worked all got errors.
An owner that is lost together with the host can tell its successor nothing, unless every lease costs a write. One that outlives the host could
record that host's leases, which would spare other tenants' allowances and let a starved owner go. That was not built: it needs a record of
up to 400 runs for each silent host, and another way of charging them, for a second fault within one run's timeout.

**Some wait must stay.** An owner can't tell a host that has vanished from one that is cut off, and that host can't tell a cut from a partition that has no owner. If its runs are to outlast
a time without an owner, their slots must be held for at least as long. So a shorter wait is only a shorter outage of placement that kills every run.

**Test:** `a_vanished_host_does_not_hold_a_slot_for_a_whole_timeout`. Also `the_slot_of_a_vanished_host_is_free_within_seconds` in `crates/proof/src/stories/known_issues.rs`, and
`a_starved_owner_hands_its_partition_over_although_a_host_is_silent` in `crates/lease/tests/balance.rs`, both expected to fail.
