# Logs were trimmed far below their quota

**Showed:** With a quota of 8 MB, 1.9 MB were left of 8.7. A log of 5 MB could be trimmed too.

**Cause:** Batches were deleted by number and not by size. And a subject gave its batches' size rounded up to a power of two, so a
log could count as twice what it was.

**Fix:** Logs are [trimmed by size](one_tenant_erases_all_logs.md). A subject's size is rounded down, to four significant bits.

**Test:** `test_a_log_is_trimmed_by_size_and_only_beyond_its_quota` in `tests/test_log_store.py`.

**Cost:** A function has up to eight times as many subjects, which take the stores' memory and make counting slower. A log may be
an eighth over its quota before it is trimmed. Batches from before the upgrade count as they did, until they expire.
