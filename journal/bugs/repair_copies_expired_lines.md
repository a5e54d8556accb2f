# Repair copied expired log lines back

**Showed:** A store held a copy of a line that was printed eight days ago. When another store connected, it was given that line too.
Readers hid it, but it could pass from store to store for ever, and take disk and quota.

**Cause:** A store counts a copy's age from when it was copied, and repair did not look at the age of what it copied.

**Fix:** Repair leaves out the batches that readers hide as expired.

**Test:** `test_a_repair_does_not_bring_expired_lines_back` in `tests/test_log_store.py`.

**Cost:** None. A copy that was made in time still stays on its own store for the whole retention, and is the first to be trimmed.
