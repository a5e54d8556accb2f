# A vanished host holds its slots until their timeouts

Open.

**Showed:** The documents admitted it. Functions that need those slots get 503 for up to 15 minutes, and after a takeover the host's whole
allowances are held. For the same reason a starved owner keeps its partition while a host is silent.

**Cause:** A silent host may only be cut off, with its runs going on, and the limit is exact.

**Fix:** None is possible for runs that the host really had: freeing them sooner breaks the limit, unless runs are killed whenever their
host loses its owner. It no longer happens for [a stopped worker](stopped_worker_blocks_next_owner.md) or [an unsent
lease](unsent_lease_blocks_function.md). `worker retire` frees the slots at once. The allowances that are held after a takeover, and the
starved owner, are not fixed, but not impossible to fix: a design for the first is below.

**Test:** `a_vanished_host_does_not_hold_a_slot_for_a_whole_timeout` in `crates/proof/src/stories/known_issues.rs`, and
`a_starved_owner_hands_its_partition_over_although_a_host_is_silent` in `crates/lease/tests/balance.rs`, both expected to fail.

**Tried:** Recording a crashed host as stopped after a second of silence, when it has no leases, would spare its allowances in a takeover.
It was designed and not built: such a host gets no lease until etcd has taken that back, so a short pause during an outage of etcd would
lose it for the whole outage.
