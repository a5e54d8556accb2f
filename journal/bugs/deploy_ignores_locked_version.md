# `deploy` ignored locked versions

**Showed:** A package that was locked twice, or in a workspace's lock, was installed at its newest version.

**Cause:** Such a package got no constraint, and locks were looked for only in the folder.

**Fix:** Each version is constrained under its markers, or the deploy is refused. The lock of a uv workspace applies to its members,
if its folder is the same user's and in the same repository. No line of a lock can give pip an option.

**Test:** `test_deploy_takes_the_version_that_a_workspace_locks_for_the_runtimes_python` in `tests/test_commands.py`.

**Cost:** None.
