# `!PATH` could not include a file from a folder that is left out

**Found by** a model testing the clients.

**Showed:** `!.config/prices.json`, `!generated/a.json` and `!node_modules` did nothing, though `deploy` itself advised the second. Dependencies in `setup.cfg` were passed over, and a folder with only `.gitkeep` was missing. 0.3.0 does the same.

**Cause:** As in git, nothing was looked for in a folder that was left out. The zip held only files.

**Fix:** A pattern that names the folder includes from it, and a wide one such as `!*.json` still does not. A Node project's own `node_modules` is always installed afresh. Empty folders are packed. `install_requires` is refused, as a `Pipfile` is.

**Test:** `test_deploy_layouts.py::test_a_file_can_be_included_from_a_folder_that_is_left_out` and `test_dependencies_in_setuptools_own_files_are_not_passed_over`.

**Cost:** A `!` line that did nothing may now include a file.
