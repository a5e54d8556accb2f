# On a slow store, trimming deleted a log's newer lines and kept older ones

**Showed:** A store that gave 600 KB a second held 6.5 MB of a log's recent lines and, stored after them by a repair, 2 MB of old ones.
When the log passed its quota, recent lines were deleted and all the old ones stayed.

**Cause:** [A trim sorts the late batches by age](trim_after_repair_deletes_newest.md), but stopped reading them after 10 s, and took
the oldest of those that it had seen for the oldest of all. By reading, there was a second way: old batches that a repair stored just
after that reading counted towards the log's size, but could not be chosen.

**Fix:** A trim reads all of the late batches, however long that takes, and deletes nothing if it can't. Only those that it has read
count towards the size. So a batch goes only when enough newer ones are known to stay.

**Test:** `test_and_however_slow_the_store_is` in `tests/test_log_store.py`.

**Cost:** On a slow store, other logs wait for that reading before they are trimmed, and the store may refuse new lines meanwhile.
