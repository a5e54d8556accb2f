# Deploying a project again did not mend its lost zip

**Found by** a model testing the operator's tools.

**Showed:** `backup` warned of a lost zip, and said that deploying it again mends it. `deploy` then exited 0, and invokes went on getting 503.

**Cause:** `deploy` did not upload a zip whose hash the function had already. [The earlier fix](same_zip_does_not_mend_lost_code.md) covered only the API.

**Fix:** That shortcut is removed.

**Test:** `test_bucket.py::test_so_does_deploying_its_project_again`.

**Cost:** A deploy that changes only settings uploads its zip too.

Like any upload, it gives the code the limits of its key. So the same folder, deployed with a key that has other limits, is a new version. A model that tested the fix asked whether that is a bug.
It is not: the two versions have different rights, and `UpdateFunctionCode` with the same zip does the same.
