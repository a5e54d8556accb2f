# Ignoring a Python package's folder emptied the package, and two ignored files still got through

**Found by** a model testing the fixes to `deploy`.

**Showed:** With `./common` in the list and `common/` ignored, the inner `common/common` matched too, and nothing was said. `!src/**/*.json` included a file from an ignored `src/secrets/`. A leftover in `build/lib` let an ignored file stay in its package.

**Cause:** The first two came with [the](deploy_ships_ignored_files_of_own_package.md) [fixes](lanternfishignore_cannot_include_some_files.md). In the third, the leftover was taken for the source.

**Fix:** What leaves a package is named, and a package of which nothing would be left is refused. A `!` pattern includes from a folder only if it spells that folder out. Old builds are not searched, and of equal sources any that is ignored decides.

**Left:** If a build writes a module elsewhere, and an ignored file of the same name and bytes lies among the sources, the module is left out too. It is named, and `!` includes it. Build tools copy sources to the same place, so the two can't be told apart there.

**Test:** `test_deploy_layouts.py::test_a_package_whose_files_are_all_ignored_is_refused`, and new cases in the tests of those fixes.

**Cost:** Such a project must write `/common/`.
