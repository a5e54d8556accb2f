# A suspension, or a withdrawn right, did not hold for a function's calls

**Found by:** a model testing keys, roles, secrets and domains.

**Showed:** A run read a secret after its tenant was suspended. A front-end that was cut off from etcd went on with the last roles and secrets that it knew, as
the manual said.

**Cause:** Front-ends judged functions' calls by their own catalog alone.

**Fix:** `function_rights.rs` judges every such call. Each account counts the changes to its rights and to its secrets. An invoke's pass has the count, which
the owner compares. A secret is served once the owner or etcd has shown the catalog to be current, or the owner has found both counts unchanged.

**Tried:** At first every call needed a catalog with all of the account's changes. A front-end that was cut off would then have refused all of a tenant's calls
after any deploy. Having the owner evaluate the role would let a tenant choose how long the owner works.

**Test:** `tests/test_withdrawn_rights.py`.

**Cost:** A read of a secret asks the owner instead of etcd, and gets 503 if neither answers. A function's invoke that crosses a change of roles gets 503, which
SDKs retry. The counts begin when the upgrade is finished.
