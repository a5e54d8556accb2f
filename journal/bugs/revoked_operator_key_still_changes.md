# A revoked operator's calls went on being saved

**Showed:** A thief's calls that were under way changed a tenant's limit for half a second after the revocation's 204.

**Cause:** An operator's key was checked when the call began, and a revocation does not write the record that guards a
tenant's changes.

**Fix:** Every change that a call makes compares, in its transaction, that the key which signed the call still exists.

**Test:** `test_an_operators_calls_that_are_under_way_are_not_saved_after_the_revocation` in `tests/test_keys.py`.

**Cost:** One more comparison in each transaction.
