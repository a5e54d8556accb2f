# Over a modest link a backlog never drained, or was dead-lettered unrun

**Found by:** A model testing the triggers.

**Showed:** At 20 Mbit/s, 64 partitions ran no record in 45 s. At 10 Mbit/s, 80 of 300 large SQS messages were dead-lettered with
no run.

**Cause:** Every lane asked at once, and each whole answer had 10 s, however well it was moving.

**Fix:** The 10 s are of silence. A Kafka mapping reads 8 MiB at a time. A queue's receivers grow by one with each quick answer
and are halved by a slow one, and messages are hidden for twice the last answer's time more. A standard queue's message runs even
if it became visible on its way.

**Test:** `test_answers_that_take_long_over_a_slow_link_are_read_to_their_end` in `tests/test_mapping_losses.py`.

**Cost:** A queue starts with one receiver, and takes 15 answers to reach 16. At 20 Mbit/s, 64 partitions ran 36,000 records
in 45 s and 4 partitions 90,000, since records that find no room in memory are fetched again.
