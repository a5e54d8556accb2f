# A test failed on every commit from 9 January 2027

**Found by** CI.

**Showed:** `test_so_is_the_one_error_that_7454c13_saved` read an empty log.

**Cause:** The folder's `LOGS` stream has a `max_age` of seven days, which NATS applies as it starts. So has that of 7415300.

**Fix:** Both were saved again by their own releases, with a hundred years. The assertion is the same. A search of the tests for dates found one more: `test_backup.py` read this month's usage, and now reads the last day's. Certificates are made as tests run, and the far-off schedules are in 2095 to 2099.

**Test:** The same test.

**Cost:** None.
