# A deleted tenant blocked a restore

**Found by:** A model testing the operator's tools.

**Showed:** After the trial tenant was deleted, a restore said "this cluster has tenants"
(`restore_refuses_cluster_with_no_tenants` too).

**Cause:** The check and its transaction both counted tombstones.

**Fix:** The check uses `Catalog::tenants`, as `tenant list` does. The transaction requires only that no tenant has been written
since.

**Test:** `tests/test_restore_checks.py`.

**Cost:** None.
