# A batch still ran beside its repeat after a lost link, a reservation or a move

**Found by:** A model testing queues and topics.

**Showed:** A run of 25 s had begun. When the dispatcher's link to the worker was reset, a Kafka batch started again within a second, and a FIFO group after one visibility timeout. A Kafka batch also did
when its dispatcher was killed after the function had been given a reservation, or while its tenant was moving.

**Cause:** Only events [waited for a run that they had lost sight of](lost_run_is_not_outwaited_after_a_refusal.md). And the owner's count of old runs, which [a successor waits for](kafka_batch_overlaps_its_repeat.md),
had only those of the function's present pool and partition.

**Fix:** That wait is now in `event_source::deliver`, which every source uses. The owner counts both pools, and the runs that were left behind in another partition.
At first the question named the run's alias, and a model testing the fix showed that a batch then waited out its whole timeout if that had been deleted.

**Test:** `test_a_batch_does_not_overlap_its_repeat_when_its_dispatcher_is_killed` and `test_nor_when_only_the_link_to_its_worker_breaks` in `tests/test_mapping_progress.py`.

**Cost:** After a run whose outcome is unknown, its batch waits until all of the function's runs from before have ended, for at most its timeout.
