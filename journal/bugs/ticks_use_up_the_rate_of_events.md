# A tenant's ticks used up the rate of its events

**Found by:** A model testing the triggers, by reading.

**Showed:** At 1 MiB a second, beside 20 MB of ticks, 14 of 24 events that were sent one at a time got 429.

**Cause:** A shard's holder adds up what all front-ends write, and left out only destinations' records. Ticks have a rate of their own, so they could keep the sum full.

**Fix:** It leaves out all that it has written itself.

**Test:** `test_a_tenants_ticks_take_nothing_from_the_rate_of_its_events` in `tests/test_event_limits.py`.

**Cost:** None.
