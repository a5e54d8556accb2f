# A Rust deploy shipped the build before it

**Found by** a model reading `deploy`.

**Showed:** After a source was put back with its old time, as `mv` and `tar` do, the new version ran the code that it had replaced. `deploy` also wrote `target/` into the project, and rewrote a `Cargo.lock` that was out of date.

**Cause:** cargo judges local files by their times.

**Fix:** `deploy` builds in a new folder each time. A lock is obeyed or refused, and none is left where there was none.

**A first fix failed.** It kept one cache for all projects, and cleaned their local packages. A model that tested it found that `cargo clean` ignores `build.target`, so that one project got another's program, and that a patched crate in `vendor/` was never rebuilt. Two members of a workspace with no lock also refused each other, and now take turns.

**Test:** `test_deploy_sources.py::test_a_rust_source_that_is_put_back_with_its_old_time_is_built` and `test_a_cargo_lock_that_is_out_of_date_is_refused`.

**Cost:** Every deploy compiles all its dependencies, as only the first did before.
