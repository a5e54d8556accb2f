# A version's first run did not protect its template from a larger tenant

**Found by:** The adversary of `crates/proof`, in seed 3000000282, after other changes had shifted its history.

**Showed:** A hostile tenant's growth evicted a neighbour's template, as the first invoke of that version began.

**Cause:** Such a template is as much in use as its version. But a version counted as used only from the end of a run.

**Fix:** A version that has a run is in use.

**Test:** `no_tenant_harms_its_neighbour`.

**Cost:** None.
