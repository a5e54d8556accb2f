# A cluster that was started with fewer workers never served

**Showed:** A cluster of four workers was started with `--workers 1`. That and every later `up` failed with "no owner serves partition 0".

**Cause:** The dropped workers' hosts were still on the roster, so half of it could never report.

**Fix:** `up` refuses to drop a worker that has not been drained or retired, before it saves anything.

**Test:** `tests/test_folders.py`: `test_up_drops_only_workers_that_have_left_their_rosters`.

**Cost:** Shrinking a local cluster takes a `worker drain` first.
