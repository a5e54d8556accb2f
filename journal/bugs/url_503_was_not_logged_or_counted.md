# A function URL's 503 for changed settings was neither logged nor counted

Fixed.

**Found by:** a model that checked clients' records against the promises.

**Showed:** A public URL was made private while a front-end was cut off from etcd. Signed calls there got 503, as they may. But their request IDs were not in its log, and `Unserved` stayed at 0.

**Cause:** The invoker does not report that error, because the front-end mostly learns the new settings and tries again. Where it could not, nothing else reported it. The 503 for roles that have just changed was missing from the same list.

**Fix:** The front-end logs and counts each such answer that it gives. The error for roles counts as the platform's failure, and has no test.

**Test:** `test_a_url_is_opened_and_changes_its_invoke_mode_at_once` looks for the line in the log.

**Cost:** None.
