# A variable that 0.4.0 deployed to one alias can be taken for a shared one

**Found by** a model testing [the fix](staging_variable_goes_live.md) for variables that reach other aliases.

**Showed:** 0.4.0 deploys `FAKE` to staging. The new `deploy` refuses to pass it to live, until staging is deployed again. If staging's file no longer lists `FAKE` by then, live gets it.
So it does if somebody's 0.4.0 deploys it after a new release has written its list.

**Cause:** 0.4.0 records nothing. It leaves the function exactly as setting a secret by hand and deploying to staging does, and that secret must reach live.

**Fix:** None can tell the two apart. Taking such a variable for staging's own would silently keep a secret from live. The changelog's step avoids both.

**Test:** `test_deploy_variables.py::test_what_an_older_release_gave_an_alias_stays_its_own_once_its_file_drops_it`, which is expected to fail.
