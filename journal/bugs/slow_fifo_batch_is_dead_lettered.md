# A FIFO batch that was slow to arrive was dead-lettered without a run

**Found by:** A model testing queues and topics.

**Showed:** With a visibility timeout of 3 s, one receive allowed and a link of 4 Mbit/s, ten messages of 200 kB never ran, and their group went on. The mapping said `OK`.

**Cause:** Messages are hidden for longer by the time that the last answer took, which says nothing of the first, or of one that follows small ones. A FIFO batch that has become visible is let go, since another may have it.

**Fix:** A FIFO queue's messages are received with at least 22 s. The time is [set again before the run](handlers_backoff_is_overwritten.md), so one that fails still comes back after the queue's own timeout, if the mapping may change its visibility.

**Test:** `test_a_fifo_batch_runs_though_it_takes_longer_to_arrive_than_its_visibility_timeout` in `tests/test_mapping_losses.py`.

**Cost:** One more call for each batch, if the queue's timeout is under 22 s. An answer that takes longer than both, and than twice the last one's time more, still uses up a receive. Any such bound could only be moved.
