# `deploy` installed a stranger's package in place of a private one

**Showed:** With a private registry in `.npmrc`, a workspace's package, or an index in uv's settings, the package of that name
came from the default index. Its install script saw the tenant's key.

**Cause:** npm ran in a copy that lacked hidden files and the workspace. For Python, only three known keys were refused.

**Fix:** npm gets the project's `.npmrc` and lock file. Without a lock of its own, a workspace's member or a project of Yarn, pnpm
or Bun is refused. So is a workspace whose member is left out.
For Python, a source in the project's settings for uv, Poetry, PDM, Rye or Hatch is refused, unless `requirements.txt` names an
index or has hashes. So is one in the user's settings for uv, and a locked package from anywhere but pip's index. The user's own
settings for the other tools are not read. No tool gets the key.

**Test:** `test_deploy_refuses_packages_that_it_would_take_from_another_source` and
`test_deploy_gives_npm_the_projects_settings_and_neither_the_key_nor_a_shared_folder` in `tests/test_commands.py`.

**Cost:** Such projects need a `package-lock.json` or a `requirements.txt`. A Node deploy runs npm once more.

**A bug in the fix:** Ordinary projects were refused for sources that no deployed package came from, such as another member of a uv
workspace, Poetry's explicit `PyPI`, or an npm member that was left out and not needed. A `requirements.txt` is now refused only if a
package that it lists is redirected, or an index other than pip's is named. A left-out member is refused only if a deployed manifest
depends on it. `test_deploy_ignores_the_sources_of_packages_that_it_does_not_need` guards that. Packages that the list needs and does not
name [are checked after pip has run](deploy_installs_strangers_dependency.md).
