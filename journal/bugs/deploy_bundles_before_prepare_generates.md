# Stale generated TypeScript went live

**Found by** a model testing the fixes to `deploy`.

**Showed:** `prepare` generated a module, and the new version answered from the old one.

**Cause:** esbuild reads the project's folder, and the script then runs in the copy.

**Fix:** `deploy` refuses if the scripts change a source of the bundle.

**Test:** `test_deploy_sources.py::test_a_source_that_an_install_script_would_change_is_refused`.

**Cost:** A generator that writes the time into its output is always refused.
