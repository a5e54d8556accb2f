# A `LATEST` mapping skipped the start of a topic that was made anew while it was not polling

**Found by:** A model testing the fixes to the triggers.

**Showed:** A mapping was made on a topic with 20 records. While the cluster was down, the topic was made anew and got 30. The
first 20 never ran.

**Cause:** Kafka deletes a group's offsets with the topic, so the mapping went back to [the ends that were stored with
it](latest_skips_new_records.md).

**Fix:** Each end is stored with a checksum of the record or transaction marker before it, or of there being none. A partition
with no committed offset starts from its end only if that still matches, and from its oldest record if it differs or the partition
is shorter.

**What is left:** If compaction has removed that record, or it could not be read within 1.3 s of the creation, the partition
starts from the end or from the first record stamped after the creation, whichever is earlier. Topics' IDs would settle that too,
but need Kafka 2.8.

**Test:** `test_latest_reads_all_of_a_topic_that_was_made_anew_while_nothing_polled` in `tests/test_mapping_losses.py`.

**Cost:** One batch of each partition is fetched at the creation, and again at the first poll.
