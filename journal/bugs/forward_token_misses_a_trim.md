# A forward token is not told that its next lines were trimmed

Open. No fix was tried.

**Showed:** A token had reached the end of its stream. More lines were printed, and the quota deleted them before its next call. That call gave nothing. The notice was in the function's log, but is in no stream.
By reading, a read between two pages also gets no notice if the worker's clock is ahead of the control node's by more than the time to the trim.

**Cause:** [A notice passes a read's filters](filtered_read_misses_notices.md) only if it is from after that read's first page. Otherwise every follower of a tenant that is at its quota would get one each minute.

**Fix:** Not fixed. A notice could carry the time of the newest line that it stands for, and go to each token that is behind that.

**Test:** `test_a_forward_token_at_the_end_is_told_that_its_next_lines_were_trimmed` in `tests/test_log_store.py`, expected to fail.
