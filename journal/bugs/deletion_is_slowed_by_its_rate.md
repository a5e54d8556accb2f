# Deleting a function that had versions was slowed while its tenant was over a rate

**Showed:** Each such deletion waited up to a second, and so did the tenant's next change.

**Cause:** Deletions that write nothing are exempt, and this one writes the [last version number](recreated_function_reuses_versions.md) that the function had.

**Fix:** That record no longer ends the exemption. It still counts against the rate, which holds back what could be deleted next.

**Test:** `test_no_rate_slows_the_deletion_of_functions_that_have_versions` in `tests/test_quotas.py`.

**Cost:** None.
