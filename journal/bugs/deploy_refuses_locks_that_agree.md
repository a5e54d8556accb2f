# Locks that agree were refused

**Found by** a model testing the fixes to `deploy`, before any release.

**Showed:** A Yarn project with glob 10 was told that its two locks differ.

**Cause:** Only the first name in a heading of `yarn.lock` was read.

**Fix:** All are.

**Test:** `test_deploy_sources.py::test_npms_lock_must_agree_with_another_beside_it`.

**Cost:** None.
