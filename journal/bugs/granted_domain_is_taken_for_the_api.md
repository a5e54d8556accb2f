# A front-end that lagged etcd took a new domain's visitors for callers of the API

**Found by:** A model checking a record of clients' calls under faults.

**Showed:** A domain was granted while a front-end was paused or cut off. Its visitors there got a redirect to the console, or a final 403: 15 of 20 after a pause, and 10 of 10 in a cut.

**Cause:** The front-end chose between a tenant's URL and the API by its copy of the catalog. Only a request that it had taken for a URL's made it catch up.

**Fix:** If the host could be a domain, a request that is no signed call of the API waits for a current catalog, or gets 503. The console's own paths are served even so, since it must load while etcd is down.

**Test:** `test_a_front_end_that_is_cut_off_serves_nothing_that_was_withdrawn`.

**Cost:** Such requests share a read of etcd. While that is out of reach, `/` on the API's own name gives 503 and no redirect to `/console/`. A front-end that lags still shows its own certificate for the new domain, so that handshake fails.
