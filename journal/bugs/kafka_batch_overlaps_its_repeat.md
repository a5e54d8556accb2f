# After a dispatcher was lost, a Kafka batch could overlap its own repeat

**Found by:** It was on record in the manual.

**Showed:** A dispatcher was killed during a run of 8 s. Its successor started the same record 2 s later.

**Cause:** The lost dispatcher's run goes on, and nothing records which partitions it had running.

**Fix:** As [for SQS](lost_dispatcher_doubles_maximum_concurrency.md), the successor asks the owner for the function's runs from
before the takeover. A partition that has records after its committed offset waits until there are none, and holds no memory
meanwhile. One that had nothing left to run does not wait.

**A paused dispatcher** could still do it: it had decided to run a batch, and got its lease only after its successor had asked. So a dispatcher now checks that the shard is still its own
with the lease in hand. A lease from before that check is among the runs that the successor waits for. A FIFO queue's batch checks in the same way that its messages are still hidden.

**Test:** `test_a_batch_does_not_overlap_its_repeat_when_its_dispatcher_is_killed` and `test_a_paused_dispatcher_does_not_run_a_batch_beside_its_repeat` in `tests/test_mapping_progress.py`.

**Cost:** After a dispatcher is lost, a busy partition waits for the function's longest run from before, whoever began it: at most
its timeout. A wait of over 3 s is shown as a problem.
