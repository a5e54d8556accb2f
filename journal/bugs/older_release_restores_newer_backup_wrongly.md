# An older release restored a newer backup wrongly

**Found by:** A model testing the operator's tools.

**Showed:** 0.2.0 billed a tenant that does not exist.

**Cause:** No release checked a backup's version.

**Fix:** A backup records its cluster version, and a restore refuses a higher one than it knows. From version 11 the records have
another entry, and the one that released programs read holds only the words "this backup needs a newer release", which their error
quotes.

**Test:** `tests/test_restore_checks.py`.

**Cost:** 0.3.0 refuses a backup that was taken after `upgrade finish`.

**Not done, or tried in vain:** A backup of cluster version 10 must stay readable by 0.3.0, so 0.2.0 still takes it.
