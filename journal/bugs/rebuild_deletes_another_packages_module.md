# A module that moved between two local packages was deployed from neither

**Found by** a model testing the fixes to `deploy`, before any release.

**Showed:** `deploy` exited 0 without the module.

**Cause:** Replacing a package that had been built in place removed its stale file, which another package had by then.

**Fix:** All packages from folders are then installed again.

**Test:** `test_deploy_sources.py::test_a_module_that_moved_between_two_packages_is_shipped`.

**Cost:** More builds in that case.
