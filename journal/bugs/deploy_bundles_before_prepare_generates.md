# Stale generated TypeScript went live

**Found by** a model testing the fixes to `deploy`.

**Showed:** `prepare` generated a module, and the new version answered from the old one.

**Cause:** esbuild reads the project's folder, and the script then runs in the copy.

**Fix:** `deploy` bundles again if the scripts change a source. The first fix refused instead, which [broke generators that write the time](deploy_refuses_stamped_source.md).

**Test:** `test_deploy_sources.py::test_a_source_is_bundled_as_an_install_script_leaves_it`.

**Cost:** A second run of esbuild.
