# A mapping went on from its old offset in a topic that was made anew

**Found by:** A model testing the clients.

**Showed:** A topic was made anew during a run, or while a record was failing, and the mapping was disabled and enabled. The new
topic's first five records never ran. Neither did they, with no change to the mapping, if a transaction's marker lay where the
last record had been. With fewer partitions, the mapping showed `PROBLEM` for good.

**Cause:** Kafka takes a commit for any topic of the name, and the next poller had no
[fingerprint](brokers_old_disk_skips_new_records.md) to check it by. Finding no record at the fingerprint's offset passed for
compaction. No lane ever ended.

**Fix:** Each commit's metadata has the fingerprint. Markers and aborted records have fingerprints too, and a partition that ends
before the fingerprint is another log. The lane of a partition that is gone ends, and is left out of commits.

**Test:** `test_an_offset_that_is_committed_into_a_later_topic_of_that_name_skips_nothing` and
`test_a_new_and_smaller_topic_is_noticed_whatever_is_in_the_last_records_place` in `tests/test_mapping_losses.py`.

**Cost:** About 20 bytes in each committed offset. A broker that loses records which a mapping has read, with no new leader epoch,
has the partition read again from its oldest.

**A gap in that fix:** A model testing for lost data changed the new topic's leader before the mapping had read it. The new log's
first epoch ended before the fingerprint, which passed for an unclean election, and eight records never ran. A mapping now also keeps
and commits the fingerprint of the first record that it read, and checks that one after a truncation. A real truncation that reaches
back to it has the partition read from its oldest record. The test is
`test_a_new_topic_that_has_changed_its_leader_is_not_taken_for_a_truncated_one`.
