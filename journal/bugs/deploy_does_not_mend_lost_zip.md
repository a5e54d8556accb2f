# Deploying a project again did not mend its lost zip

**Found by** a model testing the operator's tools.

**Showed:** `backup` warned of a lost zip, and said that deploying it again mends it. `deploy` then exited 0, and invokes went on getting 503.

**Cause:** `deploy` did not upload a zip whose hash the function had already. [The earlier fix](same_zip_does_not_mend_lost_code.md) covered only the API.

**Fix:** `deploy` asks whether the cluster can read that zip, and uploads it if not.

**A first fix always uploaded it,** and its author thought that harmless. A model that tested it showed otherwise: an upload gives the code its key's limits, so a deploy of unchanged code lifted a limit, or cut a live function's calls off.

**Test:** `test_bucket.py::test_so_does_deploying_its_project_again`, and `test_code_boundaries.py::test_a_deploy_of_unchanged_code_changes_no_limits`.

**Cost:** A deploy of unchanged code downloads its zip, and so fails while the bucket is down. One that does mend it gives the code its key's limits.
