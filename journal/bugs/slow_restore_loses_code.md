# A slow restore reported success with code missing

**Showed:** A restore into a running cluster outlasted `unused_code_retention_s`, and half of the functions had no code.

**Cause:** Zips are stored before the records that name them, and were collected meanwhile.

**Fix:** The mark of a restore is now part of the catalog. While it is set nothing is collected, and what had been found
unused is forgotten.

**Test:** `test_a_restore_that_outlasts_the_retention_of_unused_code_loses_none` in `tests/test_backup.py`.

**Cost:** The mark has a new key, so a restore that an older release left unfinished must begin again in an empty cluster.
