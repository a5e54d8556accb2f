# The clean copy changed what a local package's build gave

**Found by** a model testing the fixes to `deploy`, before any release.

**Showed:** Hatch shipped files that git ignores, because a pattern matched the copy's path and it then drops them all. A submodule lost the data files that git lists, and any `build/lib` was dropped. Packages that name each other by path gave a new zip each time, or a conflict.

**Cause:** The [first fix](deploy_ships_deleted_python_code.md) copied every package, and guessed too widely at what is output.

**Fix:** Backends that keep nothing between builds build in place. Only a real base of setuptools' builds is left out. A submodule's copy is a linked work tree. Metadata names the originals. After a conflict the list is installed in place, and those packages are then built again from copies.

**Test:** `test_deploy_sources.py::test_hatch_leaves_out_what_git_ignores`. The test after it has the paths. The submodule has only the finder's script.

**Cost:** After a conflict, setuptools leaves `build/` in the user's folder.
