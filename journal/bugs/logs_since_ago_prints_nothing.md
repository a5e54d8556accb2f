# `--since "10 minutes ago"` printed nothing

**Found by:** A model testing the clients.

**Showed:** It exited with 0 and no line.

**Cause:** "ago" makes a span negative, and subtracting it gave a time in the future.

**Fix:** The span's sign is ignored, for every command that takes a time.

**Test:** `tests/test_log_groups.py`.

**Cost:** None.
