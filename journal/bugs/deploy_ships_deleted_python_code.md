# `deploy` shipped Python code that was deleted

**Found by** a model testing the clients.

**Showed:** After a local package's `prices/` became `prices.py`, the new version still answered from `prices/`.

**Cause:** The wheel was built in the user's folder, where setuptools keeps adding to `build/lib`.

**Fix:** Each listed folder is built from a copy without earlier builds' output. Links stand in for what lies around it. uv's notes of the source's path and times are left out, so the zip is the same each time.

**Not chosen:** `DIST_EXTRA_CONFIG` can move `build/`, but to one place for all the packages that uv builds at once.

**Test:** `test_deploy_sources.py::test_a_second_deploy_ships_what_a_first_would`.

**Cost:** A copy of each such folder. A folder that only another package names by its absolute path is built twice, the first time in place, which leaves `build/` there. In a part of a larger repository, git sees the copy as changed, so a version that is taken from git says so.
