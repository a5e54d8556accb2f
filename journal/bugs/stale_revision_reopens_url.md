# An outdated RevisionId reopened a URL

**Showed:** AddPermission with the RevisionId from before a RemovePermission got 201 if the removal had emptied the policy.

**Cause:** The revision was not checked for a policy without statements.

**Fix:** It is skipped only for a policy that has never had a revision.

**Test:** The test of permissions in `tests/test_urls.py`.

**Cost:** None.
