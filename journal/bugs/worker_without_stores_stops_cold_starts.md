# One worker that reached no store failed every cold start

**Showed:** All 14 cold starts in 40 s went to that worker, and got 503 just before their timeout.

**Cause:** [As with a full disk](full_disk_on_one_worker_stops_cold_starts.md), but the failure is slow, so a retry has no time left.

**Fix:** A worker without a session with any store counts as failing for as long as that lasts. A fetch that was already waiting still
waits, so that a short outage of all stores fails no more than it did.

**Test:** `test_cold_starts_go_round_a_worker_that_reaches_no_store` in `tests/test_sick_workers.py`.

**Cost:** None.
