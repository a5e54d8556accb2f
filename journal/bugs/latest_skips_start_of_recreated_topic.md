# A `LATEST` mapping skips the start of a topic that was made anew while it was not polling

Open.

**Found by:** A model testing the fixes to the triggers.

**Showed:** A mapping was made on a topic with 20 records. While the cluster was down, the topic was made anew and got 30. The first 20 never ran.

**Cause:** Kafka deletes a group's offsets with the topic, so the mapping goes back to [the ends that were stored with it](latest_skips_new_records.md).
Release 0.3.0 went by timestamps, and would have run them.

**Why it is open:** No fix has been tried. Storing [the last record's fingerprint](brokers_old_disk_skips_new_records.md) with each end should show the change.

**Test:** `test_latest_reads_all_of_a_topic_that_was_made_anew_while_nothing_polled` in `tests/test_mapping_losses.py`, expected to fail.
