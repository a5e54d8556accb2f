# A project's install script can't run a hidden file

**Found by** a model testing the fixes to `deploy`.

**Showed:** `"prepare": "node .husky/install.mjs"` fails the deploy with a clear error. A workspace's member also lacked its tools, which is fixed.

**Cause:** Scripts run in the copy that is packed, which has no hidden files.

A script that can do without the file, as with `cp .config/price . || true`, silently does.

**Fix:** None. `!.husky` in `.lanternfishignore` gets round it. Two attempts lent the hidden folders that scripts name, and removed them before packing. A model that tested them broke both:

| Attempt | What went live |
|---|---|
| Always lend them | A function without what its script had built in `.build/`. Refusing writes would miss a tool that finds its output there, and builds nothing |
| Lend them once an install has failed | A file that the script had edited twice |

Either is worse than a refusal, so both are undone. Lending all hidden files would show `.env` to every package's scripts.

**Test:** `test_deploy_sources.py::test_an_install_script_can_run_a_hidden_file` and `test_an_install_script_sees_a_hidden_file_that_it_can_do_without`, both expected to fail.

**Cost:** None.
