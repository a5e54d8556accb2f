# History and usage called missing minutes complete

**Found by:** A model testing the bucket.

**Showed:** With the bucket full for three minutes, a minute of 20 runs read as 0, with no warning.

**Cause:** Only an outage's first minute had an open debit in the bucket, and an open debit can't tell a dead node from one that
is kept waiting.

**Fix:** A control node stores a watermark with each shipment: the node, and the minute. Minutes are overdue from the newest
watermark of all, and from a silent worker's own until its last lease, which the owners know. So a worker that is cut off is
covered, and a dead one does not mark all later time.

**Test:** `minutes_are_overdue_while_every_node_is_silent_or_a_worker_that_has_had_leases_is` in `crates/usage/src/tests.rs`.

**Cost:** Two more listings for each read. It takes effect at `upgrade finish`.

**Not done, or tried in vain:** A front-end or dispatcher that alone is cut off from every control node still marks only its first
minute. They count only refusals.
