# After 250,000 lines, following a log skipped a batch that was sent again late

**Showed:** `logs --follow` had printed 260,000 lines. A batch that was first sent five minutes earlier then reached the stores, as from a worker
that had been cut off. It was never printed, and nothing said so.

**Cause:** To bound its memory, following forgot the IDs of lines that were sent over three minutes ago, and asked for none of that age. The console did the same.

**Fix:** Neither leaves a line out for its age. A line is skipped only if its own ID is remembered. The command keeps IDs as bitmaps, which
take one entry for some 40 lines of a batch, and keeps at least the last 900,000 entries. The console keeps at least 250,000 lines' IDs.

**Test:** `test_following_shows_a_resent_batch_however_much_it_has_shown` in `tests/test_log_store.py`, which also delivers old lines again, as a repair does.

**Cost:** The command can take up to some 90 MB. If a store is refilled with lines that have been forgotten, they are shown again, with their
own times. The logs route loses `sent_since` and `sent_ms`.
