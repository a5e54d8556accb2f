# A trim between two pages left a hole in a read, and nothing said so

**Showed:** A read of 3,000 stored lines gave 1,699 and ended normally, when the log was trimmed after its first page. This came with [ordering pages by time](log_pages_overlap_in_time.md).

**Cause:** A read leaves out what was sent after its first page, and so it left out the trim's notice.

**Fix:** A trim's notice is the exception, and comes at the end of the read. A [later fix](filtered_read_misses_notices.md) gave it to reads with filters, and to every function that lost lines.

**Test:** `test_a_read_says_so_if_a_trim_deletes_lines_between_its_pages` in `tests/test_log_store.py`.

**Cost:** The last page of a read scans what was stored since the first, as it did before pages were ordered.
