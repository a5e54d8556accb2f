# A dispatcher that was cut off from the stores had a second of events run twice

**Found by:** A model checking a record of clients' requests.

**Showed:** At 200 events a second, 206 and 225 ran twice, where the manual allows those of 300 ms.

**Cause:** It started events until its claim lapsed, though it could note none.

**Fix:** It starts none once it has not heard its own heartbeat for 300 ms.

**Test:** `test_a_dispatcher_that_is_cut_off_from_the_stores_starts_events_for_only_300_ms` in `tests/test_event_repeats.py`.

**Cost:** After a stall of over 300 ms, events wait up to 100 ms more.
