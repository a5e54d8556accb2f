# After a dispatcher is lost, a Kafka batch may overlap its own repeat

Open.

**Found by:** It was on record in the manual.

**Cause:** The lost dispatcher's run goes on, and nothing records which partitions it had running. [An orderly
hand-over](restart_doubles_maximum_concurrency.md) has no overlap.

**Why it is open:** No fix was built. [SQS's](lost_dispatcher_doubles_maximum_concurrency.md) would stop every partition until the
function's longest run has ended, which breaks the promise that another dispatcher goes on in about 2 s. Waiting for one partition
alone needs a tag on each lease, which workers must report to a new owner.

**Test:** `test_a_batch_does_not_overlap_its_repeat_when_its_dispatcher_is_killed` in `tests/test_mapping_progress.py`, expected
to fail.
