# Passing the log quota deleted most of a log

**Showed:** A tenant printed 7 MB of long lines and a thousand short ones, and then just passed its quota of 8 MB. It was left
with 1.1 MB.

**Cause:** An eighth of the batches was deleted by number, and those held nearly all the bytes.

**Fix:** Logs are [trimmed by size](one_tenant_erases_all_logs.md).

**Test:** `test_a_log_is_trimmed_by_size_and_only_beyond_its_quota` in `tests/test_log_store.py`.

**Cost:** As there.
