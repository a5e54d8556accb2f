# A deleted function's log ended in 404

**Found by:** A model testing the bucket.

**Showed:** Its last page, or a filter with no match, got 404.

**Cause:** An empty page and no function were taken for a misspelt name.

**Fix:** It is 404 only if the log has no line at all, and never for a token.

**Test:** `tests/test_log_groups.py`.

**Cost:** One more read of one line in that case.
