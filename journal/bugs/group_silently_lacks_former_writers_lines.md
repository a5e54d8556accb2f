# Open: a log group lacks a former writer's lines once another function writes to it

**Found by:** A model testing the fixes to stored data.

**Showed:** A function was deleted, and another was made with its group. The group then gave only the new one's lines. The others
can be read as `/aws/lambda/OLD`.

**Cause:** A read is of one function's log, and a present writer is preferred.

**Fix:** None yet. A read would have to merge several functions' logs.

**Test:** `tests/test_log_groups.py`, expected to fail.
