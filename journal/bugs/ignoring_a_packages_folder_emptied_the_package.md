# Ignoring a Python package's folder emptied the package, and two ignored files still got through

**Found by** a model testing the fixes to `deploy`.

**Showed:** With `./common` in the list and `common/` ignored, the inner `common/common` matched too, and nothing was said. `!src/**/*.json` included a file from an ignored `src/secrets/`. A leftover in `build/lib` let an ignored file stay in its package.

**Cause:** The first two came with [the](deploy_ships_ignored_files_of_own_package.md) [fixes](lanternfishignore_cannot_include_some_files.md). In the third, the leftover was taken for the source.

**Fix:** What leaves a package is named, and a package of which nothing would be left is refused. A `!` pattern includes from a folder only if it spells that folder out. Old builds are not searched, and of equal sources any that is ignored decides.

**A bug of that fix:** If a build wrote a module elsewhere, and an ignored file of the same name and bytes lay among the sources, the module was left out too. Build tools copy sources to the same place, so the two can't be told apart there.
Such a package is now built again, from a copy in which each ignored file is a line longer, and what still comes out the same stays.
A first version deleted those files. A model found that a build which reads one then failed, and that a leftover in a shared `build_base` let an ignored file through (`test_an_ignored_file_is_left_out_though_builds_share_a_folder`).
A build that writes a module only where it is missing packs the ignored copy, which is left out and named.

**Test:** `test_deploy_layouts.py::test_a_package_whose_files_are_all_ignored_is_refused`, `test_so_is_one_that_it_writes_elsewhere_though_an_ignored_copy_lies_among_its_sources`, and new cases in the tests of those fixes.

**Cost:** Such a project must write `/common/`. A package that would have held an ignored file is built twice.

**A build that copies an ignored file to another name** still shipped it. Now a file of the package is looked up by its bytes, in the whole project. If only ignored files have them, the package is built again with those altered, and is refused if the file changes.
Leaving the copy out would break the package silently. A build that puts an ignored file's text inside another file is the build's own doing, and is not looked for: that would take a second build of every package.
The tests are `test_a_build_that_copies_an_ignored_file_is_refused_until_that_is_included` and `test_a_file_that_a_backend_includes_under_another_name_is_refused_if_ignored`.
