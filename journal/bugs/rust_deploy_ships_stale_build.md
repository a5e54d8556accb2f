# A Rust deploy shipped the build before it

**Found by** a model reading `deploy`.

**Showed:** After a source was put back with its old time, as `mv` and `tar` do, the new version ran the code that it had replaced. `deploy` also wrote `target/` into the project, and rewrote a `Cargo.lock` that was out of date.

**Cause:** cargo judges local files by their times.

**Fix:** `deploy` builds in its own cache, and first cleans every local package there. A lock is obeyed or refused, and none is left where there was none.

**Test:** `test_deploy_sources.py::test_a_rust_source_that_is_put_back_with_its_old_time_is_built` and `test_a_cargo_lock_that_is_out_of_date_is_refused`.

**Cost:** The project's own crates are compiled on every deploy, and one user's Rust deploys take turns.
