# A read with a filter, or of a quiet function, was not told of lost lines

**Showed:** A trim between two pages ended a read early and in silence, if the read had a pattern, a stream, a request or an end time, or was not of the tenant's loudest function.
A read of one request or stream did not say that its lines had been dropped.

**Cause:** Notices were lines like any other, with no request or stream, and a trim's went to one function.

**Fix:** A trim's notice goes to each function that lost lines. If it is from after a read's first page, it ends that read whatever the filters, forward or backward.
A notice of dropped lines has their request and stream, for up to 32 runs of a function in one flush. The rest are counted together, as before.

Otherwise a filter still selects among notices: such a read has all the stored lines that match, and clients rely on getting no others.

**Test:** `test_a_read_is_told_of_a_trim_whatever_its_function_filters_and_direction` and `test_a_read_of_one_request_is_told_that_its_lines_were_dropped` in `tests/test_log_store.py`.

**Cost:** A read that a trim overtakes can end with a line that does not match its filter, even if it lost nothing. Each notice takes some 150 bytes of the quota.
The notices of one minute have one ID, so a repair copies only one function's. The last page of GetLogEvents scans what was stored since the first.
