# Hand-overs gave a drained zone a partition again

**Found by:** The model that built zones, by reading.

**Showed:** Nothing kept a placement node in a drained zone from taking a surplus partition, just before the zone was taken down.

**Cause:** The balancer knew nothing of drains.

**Fix:** A node whose zone's hosts are all drained or retired takes no surplus. It relieves an owner in trouble only after the others have had 3 s, and bids last in a takeover.

**Test:** `a_node_in_a_drained_zone_takes_a_partition_only_if_no_other_can` in `crates/lease`.

**Cost:** None. A zone without workers can't be seen to be drained.
