# `deploy` shipped an old `index.js` in place of `index.ts`

**Showed:** An edit of `index.ts` did not go live, and nothing was said.

**Cause:** A JavaScript file of the handler's name was taken for its build.

**Fix:** `deploy` refuses when both are there, for the handler or for any file that it imports.

**Test:** `test_deploy_compiles_typescript_as_the_project_would_or_refuses` in `tests/test_commands.py`.

**Cost:** A project that builds in place must list `*.ts` in `.lanternfishignore`.
