# GetLogEvents' forward token repeated lines after a store had missed a trim

**Showed:** One store was down while 60 lines were read and the quota deleted them from the other two. When it was back, a token from before the outage repeated 30 of them, and one from during it all 60.

**Cause:** The token had an old mark for that store, so its batches looked late. The trim had deleted the copies that showed them to have been given.

**Fix:** A late batch is left out if it was first stored by the time of the token's last read, and before the oldest that another store has kept of the tenant's log after a trim.
Nothing says any more whether the token has given it, so a notice stands in its place. A fresh read has it. This compares two stores' clocks: [what that leaves](forward_token_repeats_after_a_lost_disk.md) is open.

**Test:** `test_a_forward_token_repeats_nothing_after_a_trim_that_a_store_has_missed` in `tests/test_log_store.py`.

**Cost:** A client that had all those lines gets the notice too. A call that finds such a batch asks the stores once more, and reads the tenant's log up to its first notice of a trim.
