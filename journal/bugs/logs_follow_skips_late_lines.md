# Following a log skipped lines that were delivered late

**Showed:** A worker could not reach the stores for 20 s. `logs --follow` never printed the lines that it delivered afterwards.

**Cause:** It asked only for lines printed within 10 s of the newest. The console did the same, with 5 s.

**Fix:** Both follow by order of arrival: a read tells how far each store had come, and the next starts there. They remember
[lines' IDs](long_follow_skips_resent_lines.md), since each store delivers a line separately.

**Test:** `test_following_shows_lines_that_a_worker_delivers_late` in `tests/test_log_store.py`.

**Cost:** One more request to each store for each poll. The logs route has a new parameter and a new field.
