# Two configurations counted the same provisioned sandboxes

**Showed:** Two aliases of one version were both `READY`, with 16 sandboxes on 12 seats.

**Cause:** Each was compared with all of the version's sandboxes.

**Fix:** Those are divided among the configurations that lead to the version, oldest first.

**Test:** `test_two_aliases_of_one_version_do_not_count_the_same_provisioned_sandboxes` in `tests/test_stampede.py`.

**Cost:** An alias that moves to a version which was provisioned ahead is `IN_PROGRESS` until its own have started.
