# `up` deleted a user's files

**Showed:** `up --dir FOLDER` deleted the user's own `credentials/production/key.pem`, and overwrote their `cluster.toml`.

**Cause:** It removed everything under `credentials/` that was not a current node's, in any folder.

**Fix:** A cluster is begun only in a folder that has none of the names that it writes. Only credentials that are recognizably a node's are
ever removed.

**Test:** `tests/test_folders.py`: `test_up_leaves_a_users_files_alone`.

**Cost:** A folder that already has `data`, `logs` or another of those names is refused.
