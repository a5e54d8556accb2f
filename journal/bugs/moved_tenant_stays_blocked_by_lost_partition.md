# A moved tenant stayed blocked when its old partition was lost

**Found by:** A model testing the core of a synchronous invoke.

**Showed:** The old partition's workers died, and its owner restarted. The tenant got 503 in its new partition for good, and `worker retire` never ended.

**Cause:** Only the old partition's owner lowered the count of runs left behind. With no host to complain, that partition got no owner.

**Fix:** The new owner stops counting those runs when their longest timeout has surely passed. And placement nodes bid for a partition whose roster has had only retired hosts for 5 s.

**Test:** The last two stories in `crates/proof/src/stories/usable_hosts.rs`.

**Cost:** None.
