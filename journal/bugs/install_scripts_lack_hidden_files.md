# A project's install script can't run a hidden file

**Found by** a model testing the fixes to `deploy`.

**Showed:** `"prepare": "node .husky/install.mjs"` fails the deploy with a clear error. A workspace's member also lacked its tools, which is fixed.

**Cause:** Scripts run in the copy that is packed, which has no hidden files.

**Fix:** None yet, and none was tried. `!.husky` in `.lanternfishignore` gets round it.

**Test:** `test_deploy_sources.py::test_an_install_script_can_run_a_hidden_file`. It is expected to fail.

**Cost:** None.
