# A worker's pause during a cold start was reported as the function's timeout

**Found by:** A model testing the fixes to invokes.

**Showed:** A function that needs 4 s of its 6 got `Sandbox.Timedout` after a pause of 3 s.

**Cause:** The worker's own stalls counted only once the run had begun.

**Fix:** They count from the invoke's arrival: beyond 200 ms for a handler's timeout, and beyond 1 s for an init's, which goes on meanwhile.

**Test:** `test_nor_is_one_whose_worker_was_paused_during_its_cold_start`.

**Cost:** None. A wait behind other starts still counts as part of a cold start, since it can't be told from a wait for the function's own template.
