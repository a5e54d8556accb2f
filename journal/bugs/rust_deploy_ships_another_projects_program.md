# A Rust deploy put another project's program live

**Found by** a model testing the clients.

**Showed:** With one `CARGO_TARGET_DIR`, the second of two projects from `lanternfish init rust` got the first's program. So did 5 of 30 pairs of a workspace's members that were deployed at once.

**Cause:** Their packages have one name, so cargo took the first's build for the second's. The program was also copied after cargo had let go of its lock.

**Fix:** [Each deploy builds in a folder of its own](rust_deploy_ships_stale_build.md).

**Test:** `test_deploy_sources.py::test_rust_projects_of_one_name_each_ship_their_own_program`.

**Cost:** None beyond that fix's.
