# Beside an account's busy topics, its SQS messages were dead-lettered unrun

**Found by:** A model testing the fixes to the triggers.

**Showed:** While 24 Kafka mappings worked off a backlog, 88 of a queue's 300 messages became dead letters with no run.

**Cause:** [Guaranteeing each mapping a batch](failing_topic_stops_other_mappings.md) let batches fill the very bound beyond which
answers were dropped. A dropped answer uses up its messages' receives.

**Fix:** Guaranteed batches end at 192 MiB for a lone tenant, Kafka's long answers at 256 and SQS's at 384. An answer under 64 KiB
is never dropped.

**Test:** `many_mappings_batches_and_fetches_leave_room_for_a_queues_answers` in `crates/mappings`.

**Cost:** One tenant's mappings may hold 384 MiB for a moment, in place of 256.
