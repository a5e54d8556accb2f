# Kafka's `LATEST` skipped new records with old timestamps

**Found by:** A model testing the triggers.

**Showed:** Ten records in a new partition, stamped a minute earlier, were committed with no run. One old record that was stamped
ahead replayed all that followed it.

**Cause:** `LATEST` was the time of the mapping's creation, which was compared with timestamps that producers choose.

**Fix:** CreateEventSourceMapping has the shard's dispatcher ask for the partitions' ends, and stores them with the mapping. Any
other partition starts from its oldest record. For a mapping with no stored ends, because it is from 0.3.0 or its brokers were out
of reach, all starting offsets are found once and committed in one call. After that, a partition with no committed offset starts
from its oldest record.

A creation that gets no ends is [now refused](latest_goes_by_timestamps_without_brokers.md).

**Test:** `test_latest_is_the_topics_end_at_creation_whatever_its_records_timestamps` in `tests/test_mapping_losses.py`, and
`test_a_latest_mapping_with_no_stored_ends_reads_all_of_a_later_partition` in `tests/test_older_clusters.py`.

**Cost:** Creating such a mapping waits for its brokers, up to 5 s. The stored field is written from cluster version 11.
