# After the stores had stalled, paging through a log gave lines twice

**Showed:** All three stores were paused for 4 s while a function printed. FilterLogEvents with a limit of 50 then gave 10,300 lines of 10,100.

**Cause:** When no store had answered within a second, the worker sent the batch again with a new time. The first copy landed too. A line's
place in the log is its batch's time, so it had two places, and doubles were removed only within one page.

**Fix:** A batch gets its time once. A copy that is sent much later is stored as late, as it already was when one store had answered.
Following would have skipped such a batch after three minutes, which is [fixed too](long_follow_skips_resent_lines.md).

**Test:** `test_pages_have_each_line_once_though_all_stores_stalled` in `tests/test_log_store.py`, and the `resent` case of
`test_following_shows_lines_that_a_worker_delivers_late` there.

**Cost:** After an outage of the stores, up to 128 of each worker's batches are late ones, which every page of their function reads.
Doubles that were stored before this fix stay until they expire.
