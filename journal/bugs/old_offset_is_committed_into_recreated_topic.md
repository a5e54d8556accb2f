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
