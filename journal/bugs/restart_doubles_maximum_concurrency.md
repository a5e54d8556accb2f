# A dispatcher's start doubled `MaximumConcurrency`

**Found by:** A model testing the triggers.

**Showed:** A mapping with a maximum of 2 had 4 runs after a hand-over. A Kafka batch ran again beside itself.

**Cause:** The bound was one poller's, and a shard is let go after 400 ms, whatever runs.

**Fix:** A dispatcher's heartbeats list the lanes that it is finishing in shards that it has given up, also while it stops. The
next holder counts them as its own, and starts a Kafka partition only once its last offset has been committed.

The same goes for each tenant's runs in its unreserved concurrency, so that a tenth is still left to invokes.

**Test:** `test_a_hand_over_keeps_to_the_maximum_concurrency_and_to_a_partitions_order` in `tests/test_mapping_progress.py`.

**Cost:** Two fields in heartbeats, from cluster version 11.
