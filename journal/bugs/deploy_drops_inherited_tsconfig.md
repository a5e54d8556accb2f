# `deploy` ignored the file that `tsconfig.json` extends

**Showed:** Class fields were compiled differently, and an order of 2 seats had 0.

**Cause:** esbuild ran in a copy of the folder, with its warnings hidden.

**Fix:** It runs in the project's folder, its warnings are shown, and a base file that is missing is an error. An import of a file
that is left out is still refused.

**Test:** `test_deploy_compiles_typescript_as_the_project_would_or_refuses` in `tests/test_commands.py`.

**Cost:** A base file in a package must be installed first.
