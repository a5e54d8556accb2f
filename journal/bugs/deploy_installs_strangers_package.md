# `deploy` installed a stranger's package in place of a private one

**Showed:** With a private registry in `.npmrc`, a workspace's package, or an index in uv's settings, the package of that name
came from the default index. Its install script saw the tenant's key.

**Cause:** npm ran in a copy that lacked hidden files and the workspace. For Python, only three known keys were refused.

**Fix:** npm gets the project's `.npmrc` and lock file. Without a lock of its own, a workspace's member or a project of Yarn, pnpm
or Bun is refused. For Python, any setting of uv, Poetry, PDM or Rye that names a source is refused, in the folder or above, and
so is a locked package from anywhere but pip's index. No tool gets the key.

**Test:** `test_deploy_refuses_packages_that_it_would_take_from_another_source` and
`test_deploy_gives_npm_the_projects_settings_and_neither_the_key_nor_a_shared_folder` in `tests/test_commands.py`.

**Cost:** Such projects need a `package-lock.json` or a `requirements.txt`. A Node deploy runs npm once more.
