# `deploy` packed files that git ignores

**Showed:** A secret that was ignored through `core.excludesFile` or `core.ignoreCase` was deployed.

**Cause:** A library guessed at git's configuration.

**Fix:** In a repository, git is asked for what it ignores and for those two settings. `.lanternfishignore` still overrides it.

**Test:** `test_deploy_asks_git_what_it_ignores` in `tests/test_commands.py`.

**Cost:** In a repository, `deploy` needs a git that will read it.
