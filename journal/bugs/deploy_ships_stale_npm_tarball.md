# `deploy` shipped an old tarball, or obeyed an old lock

**Found by** a model testing the clients.

**Showed:** After `npm pack` was run again, the new version had the old code. By reading, a `package-lock.json` also won over a newer `yarn.lock`.

**Cause:** `npm ci` takes the lock's hash from its cache, and does not read the file.

**Fix:** Local tarballs are checked against the lock, and the lock against those of Yarn, pnpm and Bun beside it.

**Test:** `test_deploy_sources.py::test_a_tarball_that_was_packed_again_is_not_taken_from_npms_cache`.

**Cost:** Two locks that differ in any deployed package are refused.
