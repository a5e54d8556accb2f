# A project's install script can't run a hidden file

**Found by** a model testing the fixes to `deploy`.

**Showed:** `"prepare": "node .husky/install.mjs"` fails the deploy with a clear error. A workspace's member also lacked its tools, which is fixed.

**Cause:** Scripts run in the copy that is packed, which has no hidden files.

**Fix:** A hidden folder that an install script names is lent to the copy, and removed before packing.

**Not chosen:** Lending all hidden files would show `.env` to every package's scripts.

**Test:** `test_deploy_sources.py::test_an_install_script_can_run_a_hidden_file`.

**Cost:** None.
