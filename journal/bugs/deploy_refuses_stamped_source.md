# A generated TypeScript source that holds the time was always refused

**Found by** a model testing the fixes to `deploy`.

**Showed:** `deploy` says that the file is out of date, however often `npm install` is run.

**Cause:** [The check for stale sources](deploy_bundles_before_prepare_generates.md) compares what was bundled with what the script then writes.

**Fix:** If the scripts change any file, esbuild runs again in a twin of the project. That has the scripts' files at the project's path, and links to all around them, so `tsconfig.json` finds what it extends.

**A first fix looked only at the contents of the bundle's sources.** A model that tested it found six scripts that changed where an import leads, and whose old code went live (`test_an_import_leads_where_an_install_script_has_sent_it`).

**Left:** a project whose `paths` come from a file in another folder outside it is still refused, as those lead back to the unchanged files.

**Not chosen:** Bundling in the stage would silently lose a `tsconfig.json` above the project.

**Test:** `test_deploy_sources.py::test_a_generated_source_may_differ_each_time` and `test_a_source_is_bundled_as_an_install_script_leaves_it`. `test_deploy_layouts.py::test_a_generated_source_may_be_found_by_paths_from_outside_the_project` is expected to fail.

**Cost:** A second run of esbuild, for such projects only.
