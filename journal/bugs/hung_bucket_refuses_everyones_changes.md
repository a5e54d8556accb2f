# With the bucket hung, dashboards got everybody's changes refused

**Found by:** A model testing the bucket.

**Showed:** Forty tenants read history while the bucket did not answer. Another's alias move, and the operator's list of tenants,
waited 10 s and got 429.

**Cause:** Reads that waited for the bucket held the front-end's 64 places for management calls.

**Fix:** Calls go in three lanes, each with places of its own, in all and for each tenant: reads of logs and history, calls that
store or fetch zips, and the rest.

**Test:** `tests/test_hung_bucket.py`.

**Cost:** A front-end's thread can have 192 calls in flight in place of 64, and a tenant 12 in place of 4.
