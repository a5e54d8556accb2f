# An upgrade shut out every client of plain HTTP

**Found by:** a model testing invokes under faults, after the fixes to access.

**Showed:** After `upgrade apply` from 0.3.0, every invoke through a load balancer got 403, and the command reported success.

**Cause:** The default of `frontend_requires_tls` had become true, and a folder does not store defaults.

**Fix:** A new cluster stores `true`. One that has no value goes on as before, and `configure` says so.

**Test:** `tests/test_tls_by_default.py`.

**Cost:** An upgraded cluster is not made safe by itself.
