# Behind a load balancer, one stranger could get every tenant's larger calls refused

**Showed:** Once [every request began as its address's](stranger_spends_url_owners_share.md), twelve stalled uploads through a
proxy got other tenants' invokes of 100 KB 429.

**Cause:** All of a proxy's clients had one share for requests that were still arriving.

**Fix:** A trusted proxy's requests count against the address in its `X-Forwarded-For`. Any request whose address has no room may
use a second budget, as whoever last signed on its connection.

**Test:** `test_stalled_uploads_through_a_proxy_leave_room_for_its_other_clients` in `tests/test_frontend_memory.py`.

**Cost:** Another half of `frontend_thread_memory_mb` can be held.
