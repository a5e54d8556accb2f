# `deploy` shipped the project's old copy of a package

**Found by** a model testing the clients.

**Showed:** With leftovers of `pip install -t .`, a raised pin had no effect.

**Cause:** The project's files were copied over the packages.

**Fix:** A module that both have, with other contents, is refused by name. So is the metadata of another release.

**Test:** `test_deploy_sources.py::test_the_projects_old_copy_of_a_package_is_refused`.

**Cost:** A project that patches one file of a package in this way must hold the whole package, and not list it.
