# A role that was created late reached only 32 functions

**Found by:** a model testing keys, roles, secrets and domains.

**Showed:** From the 33rd function on, the SDK asked AWS for its secrets.

**Cause:** CreateRole marked as many versions as fit one transaction, and nothing marked the rest.

**Fix:** Control nodes look for such versions and mark them, which also mends existing accounts and survives a crash.

**Test:** `test_a_role_that_is_created_late_reaches_every_function`.

**Cost:** Versions beyond the first 32 follow about half a second after the answer.
