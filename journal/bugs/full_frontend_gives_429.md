# A front-end that was short of memory gave 429 to a client within its limits

**Found by:** A model comparing the promises with the manual.

**Showed:** Twelve invokes of 2 MB, under a concurrency limit of 100, got 429 from a small front-end. So did a tenant with most of its connections. The promise is that a client within its limit gets none.

**Cause:** Both were called throttling, though the room depends on the front-end's size and on what others hold. `Throttles` counted them too.

**Fix:** Both get 503 `ServiceException`, as when the thread is short of time. That too means that the handler never began, and SDKs retry it.

**Test:** `test_one_tenants_large_payloads_leave_room_for_anothers` and three more in `tests/test_floods.py`, and one in `tests/test_streaming.py`. Each had asserted the 429.

**Cost:** A client that retries only 429 must retry 503 too.
