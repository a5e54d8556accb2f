# A Rust project with a library could not be deployed

**Found by** a model testing the connectors.

**Showed:** With `src/lib.rs` beside `src/main.rs`, cargo asked for `--bin`, which `deploy` does not take.

**Cause:** `cargo rustc` takes flags for only one target.

**Fix:** `deploy` names the program that `cargo run` would choose. Go's `mod tidy` also works on a copy of `go.mod`, so that it writes nothing into the project.

**Test:** `test_deploy_sources.py::test_a_program_is_built_and_its_sources_are_left_alone`.

**Cost:** One more call of cargo.
