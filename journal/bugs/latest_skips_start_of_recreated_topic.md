# A `LATEST` mapping skipped the start of a topic that was made anew while it was not polling

**Found by:** A model testing the fixes to the triggers.

**Showed:** A mapping was made on a topic with 20 records. While the cluster was down, the topic was made anew and got 30. The
first 20 never ran.

**Cause:** Kafka deletes a group's offsets with the topic, so the mapping went back to [the ends that were stored with
it](latest_skips_new_records.md).

**Fix:** Each end is stored with a checksum of the record or transaction marker before it, or of there being none. A partition
with no committed offset starts from its end only if that still matches, and from its oldest record if it differs or the partition
is shorter.

**After compaction** there may be no record to compare, and timestamps decided. A new topic then lost its first record, and a topic that had been kept ran one from before the mapping.
So the topic's ID is stored too, and settles it.

**Brokers before Kafka 2.8** have no IDs. With the record gone, such a broker answers alike for the old topic and for a new one with the same offsets, so no reader can tell them apart. Timestamps decided, and could skip records.
Now a partition in which they would skip any stops with an error, which says to make the mapping again with another starting position. The tests hide IDs with a proxy; no such broker has been run.

**Still open** on those brokers, because stopping would break ordinary use:

- They were too slow to give the record within 1.3 s of the creation, as a large topic's can be. Timestamps then decide.
- A mapping that is already reading finds its last record compacted away. It reads on, since that is what every compacted topic does.

**Test:** `test_latest_reads_all_of_a_topic_that_was_made_anew_while_nothing_polled` and `test_latest_needs_no_timestamps_when_the_record_before_its_end_has_gone` in `tests/test_mapping_losses.py`.
`test_latest_skips_nothing_with_neither_an_id_nor_a_record_to_compare` has the error, and the slow brokers, which is expected to fail.

**Cost:** One batch of each partition is fetched at the creation, and again at the first poll, each time with two calls for the ID.
