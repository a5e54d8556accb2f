# `AT_TIMESTAMP` ran earlier records

**Found by:** A model testing the triggers, by reading.

**Showed:** Beside an open transaction, all four records from before the time ran. With a time 8 s ahead, so did a record that was sent meanwhile.

**Cause:** A partition with no record at or after the time started from its end. For a reader of committed records, both the search and the end stop before the first open transaction.
And while the time is yet to come, the end is before it.

**Fix:** The search and the end take in records that are not committed yet. A partition with no committed offset is not read until the time has come.
Lambda refuses such a time, but a client whose clock is fast would then be refused for asking for "now". `LATEST` still starts before an open transaction, whose records are new when it commits.

**Test:** The two `test_at_timestamp_…` in `tests/test_mapping_losses.py`.

**Cost:** None. The wait goes by the dispatcher's clock.
