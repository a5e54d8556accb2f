# After a change of dispatcher or a suspension, an event ran past its maximum age

**Showed:** With one clock, an event with a maximum age of 60 s ran at 63.7 s after the dispatchers had been restarted.

**Cause:** The first fix for [a front-end's slow clock](slow_clock_expires_fresh_event.md) trusted no recorded time to within a minute, and counted from when
the dispatcher had first read the event. A new dispatcher began again. A front-end's fast clock added to the age too.

**Fix:** Acceptance, redrive, the end of a suspension and the present are all read from one clock: the median of the stores' times of day, which front-ends,
dispatchers and control nodes follow as workers already did. A store that is down keeps its last reading. Dispatchers keep no times of their own.

**Test:** `test_neither_a_new_dispatcher_nor_a_suspension_adds_to_an_events_maximum_age` in `tests/test_event_attempts.py`, and
`the_bounds_enclose_the_median_whichever_servers_have_answered` in `crates/store`.

**Cost:** Those nodes ask each store for its time every 10 s, which the stores now permit them. An age can be off by a round trip to a store. A node that has
only just started, and has not yet heard the time from a majority, assumes what favours the event, by a minute.
