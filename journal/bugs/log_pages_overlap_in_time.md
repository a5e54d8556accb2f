# A log's lines can step back in time between two pages

Open.

**Showed:** With four sandboxes printing on two workers, a page began up to 63 ms before the last one ended. With one sandbox, every other run of which
printed nothing, pages of ten lines stepped back by up to 4 s. Each run's lines were in order, and none was lost or repeated.

**Cause:** A log is paged in the order in which workers sent their batches, and only a page is sorted by the time of its lines. Routine
reports are sent up to 40 s after their runs.

**Fix:** None. Order by time is impossible for a log that is still being written: `START` is sent up to 15 minutes after its time, and a worker that was cut
off sends lines of any age. For a finished log it is possible, but nothing bounds how much later a line may be stored, so every page
would have to read all the rest of the log: 256 pages of a full log would read 32 GiB from each store. That is calculated, and was not built.

**Test:** `test_a_logs_pages_are_in_order_of_time` in `tests/test_known_issues.py`, expected to fail.
