# A drained worker that reached no store failed other workers' cold starts

**Showed:** The first invoke of a function with a 30 MB zip, on a healthy worker, got 503 after 2.9 s.

**Cause:** Workers pass chunks on in trees over the whole topology. A peer that shook hands and could not supply cost 2 s for each chunk,
and nothing remembered that.

**Fix:** A worker without a store serves only what is on its disk, and otherwise hangs up at once. A peer that has timed out is passed over
for 10 s.

**Test:** `test_no_code_waits_for_a_drained_worker_that_reaches_no_store` in `tests/test_sick_workers.py`.

**Cost:** After a slow moment, the store may serve a chunk that a peer could have.
