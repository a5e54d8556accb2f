# A Python package from a folder brought its ignored files along

**Found by** a model testing the clients.

**Showed:** With `-e .` in `requirements.txt`, `deploy` said that it had left out `shop/local_settings.py`. The function then answered with the password in it. 0.3.0 does the same.

**Cause:** The package was built from all of its folder, and merged with the project's own files.

**Fix:** After the install, each file of a package that came from a folder is traced to its source, by its name and contents. It is removed if the source would not be deployed. That holds for every build tool, and for folders outside the project.
A file that the build itself wrote stays, such as a generated version.

**Not chosen:** Hiding those files from the build would break one that reads an ignored README, and some tools must build in place. A refusal would stop everybody who keeps local settings.

**Test:** `test_deploy_layouts.py::test_a_package_from_a_folder_has_no_ignored_files` and `test_an_ignored_file_that_a_packages_build_writes_is_deployed`.

**Cost:** A generated file that git ignores, and that the build does not write, needs a `!` line. A file that a build renames or rewrites is not traced.
