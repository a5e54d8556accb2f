# `deploy` took code from the shared temporary folder

**Showed:** `file:../pricing` was taken from `TMPDIR`, where any user can make it.

**Cause:** The project was copied there, and npm and Node search every folder above their own.

**Fix:** The copy is made in `~/.cache/lanternfish`, or failing that in the project's folder. A dependency outside the project is
refused. esbuild runs in the project's folder.

**Test:** `test_deploy_gives_npm_the_projects_settings_and_neither_the_key_nor_a_shared_folder` in `tests/test_commands.py`.

**Cost:** A deploy that is killed leaves its copy in that folder.
