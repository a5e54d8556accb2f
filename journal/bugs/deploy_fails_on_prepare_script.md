# A project with husky could not be deployed

**Found by** a model testing the clients.

**Showed:** `husky: not found`.

**Cause:** npm runs the project's own `prepare`, whose tools are development dependencies.

**Fix:** If the install fails and the project has such a script, it is repeated with those dependencies, which are then pruned.

**Not chosen:** Skipping `prepare` would silently leave out a build or a patch.

**Test:** `test_deploy_sources.py::test_the_projects_own_scripts_get_their_tools_which_are_not_shipped`.

**Cost:** Two installs for such a project.
