# `deploy` ignored a lock

**Found by** a model testing the clients.

**Showed:** A git dependency's newest commit went live, though `pdm.lock` named another. A workspace's `uv.lock` was passed over if its folder had another owner. By reading, so were `Pipfile.lock` and `pylock.toml`.

**Cause:** What was not understood or trusted was read as absent.

**Fix:** Each is refused by name.

**Test:** `test_deploy_sources.py::test_a_lock_that_cannot_be_obeyed_is_named`.

**Cost:** Such a project must export a `requirements.txt`.
