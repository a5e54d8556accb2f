# An unrelated reservation dead-lettered messages that never ran

**Found by:** A model testing the triggers.

**Showed:** After three other functions' reservations, five messages in a window were in the dead-letter queue. After one, an idle
Kafka partition waited 36 s for another's run.

**Cause:** Any change to what a poller was started with replaced it, the account's unreserved concurrency included. The old one
gave its messages back, which uses up a receive, and the new one waited for the old one's longest run.

**Fix:** A poller follows its mapping, limit and credentials as they change, and is replaced only for another SQS server. One that
stops, as in a hand-over, runs what it holds. Its successor starts at once, and leaves out only the lanes that are still taken.

**Test:** `test_changes_and_a_hand_over_use_up_no_receive_of_a_waiting_message` in `tests/test_mapping_losses.py`.

**Cost:** A dispatcher that is told to stop closes its windows early and runs those batches first. A mapping that is disabled, or
whose account is suspended, still gives back what it holds, since that may not run.
