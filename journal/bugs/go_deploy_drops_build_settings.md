# A Go deploy dropped the user's build tags

**Found by** a model testing the clients.

**Showed:** With `GOFLAGS=-tags=prod`, the other files went live. With `GOARCH=arm64`, `$LATEST` got a program that could not run.

**Cause:** Flags on the command line replace those in `GOFLAGS`, and `GOARCH` was inherited.

**Fix:** `deploy` gives only the flags that `GOFLAGS` lacks, and sets `GOARCH`.

**Test:** `test_deploy_sources.py::test_go_is_built_with_the_users_flags_for_the_workers_processor`.

**Cost:** None.
