# An enabled mapping skipped the start of a topic that was made anew

**Found by:** A model testing queues and topics.

**Showed:** A topic's 20 records had expired, so its mapping had never read one. The topic was made anew with 30 records, and the first 20 never ran. The same happened when a topic was rebuilt
while its function was failing, and compaction removed the offset of the last record that had been read. The mapping said `OK`.

**Cause:** A lane knew its log only by [a record that it had read](latest_skips_start_of_recreated_topic.md). With none to compare, any log that was long enough passed. The topic's ID was used only for `LATEST`'s first read.

**Fix:** A lane keeps the topic's ID, and commits it with its offset. It decides wherever there is no record to compare. It is also checked after a fetch that took a second longer than a broker may hold one, since the test's
held fetch was answered by the new topic. Without IDs, a lane notes that all before its offset had expired, so a record that appears there shows a new topic.

Another model found that `AT_TIMESTAMP`'s starting offsets outlived their topic too, so a partition that was added to the new one lost its first records. A partition's is now forgotten when it disappears, which
`test_at_timestamp_reads_all_of_a_partition_that_is_added_to_a_topic_made_anew` shows.

**Rejected:** Letting the ID overrule a record that matches. A copy of a topic on other brokers has another ID, and all of it would run again after a failover.

**Left:** Fetches name their topic. So one that is deleted, made anew and filled beyond the offset within the 3 s for which a fetch may be on its way goes unnoticed. Fetching by ID needs Kafka 3.1, and was not built.
Before Kafka 2.8, a compacted topic is [still not known](latest_skips_start_of_recreated_topic.md).

**Test:** `test_a_topic_that_is_made_anew_is_noticed_though_all_of_the_old_ones_records_had_expired` in `tests/test_mapping_losses.py`.

**Cost:** Two more calls on each of a lane's connections, and whenever it has no record to compare.
