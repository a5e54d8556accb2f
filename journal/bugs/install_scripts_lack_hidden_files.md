# A project's install script can't run a hidden file

**Found by** a model testing the fixes to `deploy`.

**Showed:** `"prepare": "node .husky/install.mjs"` fails the deploy with a clear error. A workspace's member also lacked its tools, which is fixed.

**Cause:** Scripts run in the copy that is packed, which has no hidden files.

**Fix:** If the install fails, the hidden folders that the scripts name are lent to the copy, and removed before packing. `deploy` refuses if a script writes into one.

**A first fix always lent them,** and so dropped what a script had built in `.build/`. A model that tested it found the broken version live (`test_what_an_install_script_builds_in_a_hidden_folder_is_not_dropped`).

**Not chosen:** Lending all hidden files would show `.env` to every package's scripts.

**Test:** `test_deploy_sources.py::test_an_install_script_can_run_a_hidden_file`.

**Cost:** Such a project is installed twice.
