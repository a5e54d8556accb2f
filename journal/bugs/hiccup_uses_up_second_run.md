# A pause of the worker used up an invoke's second run

**Showed:** A worker paused for 0.3 s while the function was at its limit, and died seconds later, with a slot free. The invoke got
`OutcomeUnknown` after one run.

**Cause:** A second run that got no slot was final, and its second of waiting for room counted from the invoke's arrival.

**Fix:** While the first run is under way, a second that provably never ran is tried again at the next missed ping, or when the link breaks.
Each try has its own second of waiting.

**Test:** `a_second_run_that_found_no_slot_is_tried_again_when_the_host_is_lost` in `crates/proof`.

**Cost:** More acquires while a worker is frozen and the pool is full: one series of tries for each waiting invoke every second or so.
