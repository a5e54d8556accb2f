# A restore into another region voided roles' denials

**Found by:** A model that tried suspected bugs.

**Showed:** A backup of eu-west-1 was accepted by local-1, where a `Deny` matched nothing.

**Cause:** A backup did not record its region.

**Fix:** It does, in `origin.json`, and a restore checks that first. For an earlier release's backup, the region is read from the
ARNs by which tenants name their own resources.

**Test:** `tests/test_restore_checks.py`.

**Cost:** None.
