# An enabled mapping silently undid a reset of its offsets

**Found by:** A model testing outside services.

**Showed:** A group was set back to 0, which Kafka accepts since a mapping is no member. Within 8 s the old offset was back, nothing ran again, and the mapping said `OK`.

**Cause:** Only [a stopped poller](disabled_mapping_undoes_offset_reset.md) read before it committed.

**Fix:** Every commit follows a read. If the group has anything but what this poller last read or wrote, or a commit of its own that got no answer, the lane ends, and a new one starts from what is stored.
That one rule replaces the stopped poller's.

**Rejected:**

- Going by our mark in the commit's metadata alone. A script that reads a commit, changes its offset and writes it back keeps the mark.
- Going by the offset alone. A reset to the very offset whose run is under way would be missed.
- Joining the group, so that Kafka refuses the reset, as with Lambda. That is the only complete fix. But every takeover would be a rebalance, mappings that share a group would have to agree across
  dispatchers, and a reset would be refused until a lost dispatcher's session had ended. It was not built.

**Left:** Kafka has no conditional commit, so a reset that lands between the read and the commit is lost unseen. That is one round trip in every 5 s for an idle partition, and in every 50 ms for a busy one.
A disabled mapping with no run under way commits nothing.

**Test:** `test_an_offset_that_is_reset_while_its_mapping_is_enabled_is_obeyed` in `tests/test_mapping_losses.py`, and those in `kafka/progress.rs`.

**Cost:** One more call for each commit. Runs don't wait for it.
