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

**Test:** `test_a_topic_that_is_made_anew_is_noticed_though_all_of_the_old_ones_records_had_expired` in `tests/test_mapping_losses.py`.

## During any short run

**Found by:** A model testing outside services.

**Showed:** A topic was deleted, made anew and refilled during a run of under a second. 10 of its 30 records ran, and the mapping said `OK`. We had written that this takes a delayed fetch, which was wrong.

**Cause:** A lane fetched by name, and trusted its last check for a second. Any such time leaves a gap, since a check before a fetch says nothing of the fetch.

**Fix:** Every fetch that brings records proves its own topic. Both timers are gone.

| Brokers | The proof | Its cost |
|---|---|---|
| From 3.1 | Fetch version 13 names the topic by its ID | None |
| 2.8 and 3.0 | The same broker still gives that ID after the fetch. IDs are never used again | One small call |
| Older | The last record that was read is still in its place after the fetch | One batch is fetched again |

A failed proof ends the connection, and the next one runs the old check, so a copy on other brokers is still read on. That check now asks for the ID first, and reads the record by it. In the other order,
an old topic's offset could have been given the new one's ID. `AT_TIMESTAMP`'s starting offsets carry their topic's ID too.

**Tried:** We first took it that nothing helps without IDs, and only checked before the fetch that follows each run. That leaves a fetch that is on its way. Checking afterwards costs the same, and leaves nothing but a record that is gone.
Its risk is a quota: a large fetch could use it up, and a throttled check would then drop the records for ever. So that check waits out the throttle with the answer in hand.

**Left:** Without IDs, a compacted topic is [still not known](latest_skips_start_of_recreated_topic.md).

**Test:** `test_a_topic_that_is_made_anew_during_a_short_run_is_read_from_its_beginning` and `test_so_is_one_that_is_made_anew_while_a_fetch_is_on_its_way`. On 0.4.0 all six cases skipped two of four records.
The broker is Kafka 4.1, and a proxy hides its later calls. No older one has been run.
