# A topic took all of an account's concurrency

**Found by:** A model testing the triggers.

**Showed:** Beside a topic of 24 partitions, 59 of 60 invokes got 429.

**Cause:** Events and each SQS mapping kept to nine tenths by themselves, and Kafka not at all.

**Fix:** `event_source::SharedRuns` is one count for a tenant's events and mappings. When both want more, each gets half.

**Test:** `test_a_topic_and_a_queue_together_leave_a_tenth_of_the_limit_to_invokes` in `tests/test_mapping_progress.py`.

**Cost:** A lock for each start and end of an event's run.
