# Clones died as they started, and their version never fell back

**Showed:** Eight of eight invokes failed while `SnapStart` said `On`, for an open file with mode 0400 or a large sparse file.

**Cause:** A clone's death during its restore was reported as the function's failed init, and the template was kept.

**Fix:** The template refuses both. Beneath that, a `SnapStart` clone that exits or runs out of memory before it is ready makes its version fall back, and its invoke gets an ordinary start. That needs no new message, because it is also right when an after-restore hook was the cause.

**Test:** `test_a_version_whose_clones_die_as_they_start_falls_back_and_fails_no_invoke`, and `a_clone_that_dies_as_it_starts_makes_its_version_fall_back` in the sandbox crate.

**Cost:** An after-restore hook that exits, or runs out of memory, causes a fallback and not an error. One that throws is still an error.
