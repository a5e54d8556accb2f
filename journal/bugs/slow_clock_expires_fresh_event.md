# A front-end's slow clock made a fresh event expire

**Showed:** With a front-end's clock 55 s behind, an event with a maximum age of 60 s was given up unrun after 8 s.

**Cause:** Its age was the dispatcher's time of day less the front-end's. The times of a redrive and of the end of a suspension
come from other nodes too.

**Fix:** Every such time is now taken from [one clock](event_outlives_its_maximum_age.md), the stores'.

**Test:** `test_a_front_ends_slow_clock_does_not_make_an_event_older` in `tests/test_event_attempts.py`.

**Cost:** See there.
