# New records were skipped after a partition's log was replaced

**Found by:** A model testing the connectors.

**Showed:** A broker came back from a snapshot with 10 of 30 records, and got 40 new ones. The first 20 never ran. A topic that
was deleted and made again did the same.

**Cause:** A lane checked its offset only when the leader's epoch rose, or the offset was out of range.

**Fix:** A lane keeps the offset, timestamp and checksum of the last record that it read. On a new connection, or after a second
without a fetch, it reads that record again. If another is there, it starts from the oldest record.

**Rejected:** Topics' IDs need Kafka 2.8, and stay the same on an old disk. A batch's checksum changes with compaction.

**Test:** `test_a_topic_that_is_made_anew_during_a_run_is_read_from_its_beginning` in `tests/test_mapping_losses.py`.

**Cost:** One more record batch is fetched after each run of over a second that empties the lane. After a broker's rollback, all
that its log still has runs again.
