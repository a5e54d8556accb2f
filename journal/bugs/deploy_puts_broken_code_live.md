# `deploy` put code live whose import failed

**Showed:** With SnapStart on, a function with a wrapper script was deployed untried. An alias on `$LATEST` ran the broken code
although it "was not moved".

**Cause:** A function with an extension or a wrapper fell back to ordinary starts before anything had been imported, and a
fallback is taken for a version that starts. An upload replaces `$LATEST`.

**Fix:** The worker runs one ordinary init before it reports that fallback. For `$LATEST`, see
[rollback_to_latest_keeps_bad_code](rollback_to_latest_keeps_bad_code.md).

**Test:** `test_deploy_tries_the_import_of_a_function_that_cannot_be_cloned` in `tests/test_commands.py`.

**Cost:** Such a version runs one more init on each worker that tries to build its template.
