# `deploy` refused a Yarn workspace that has no dependencies

**Showed:** It was told to get a `package-lock.json`, though nothing was to be fetched. It deployed at 7454c13.

**Cause:** [The check of sources](deploy_installs_strangers_package.md) took any workspace to have dependencies.

**Fix:** A workspace is checked only if a `package.json` that is deployed has some.

**Test:** `test_deploy_ignores_the_sources_of_packages_that_it_does_not_need`. The case that expected this refusal now has a member with a dependency.

**Cost:** None.
