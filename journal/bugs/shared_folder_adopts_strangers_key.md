# A key that a stranger planted became the operator's

**Showed:** In a sticky folder that all can write to, another user left an `operator.json` before root ran `up`. That key then made keys for
tenants.

**Cause:** Whatever was in the folder was believed, whoever had put it there.

**Fix:** No cluster is begun in a shared folder. Every command refuses a folder that, or any of whose cluster files, belongs to another user
than root, the caller, or whoever ran `sudo`.

**Test:** `tests/test_folders.py`: `test_no_cluster_is_begun_in_a_shared_folder`, `test_what_another_user_put_there_is_not_believed`.

**Cost:** A folder that was copied with another user's ownership needs a `chown` first.
