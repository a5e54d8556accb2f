# At a concurrency of 0, one alias's event kept another's from expiring

**Found by:** A model checking a record of clients' requests, by reading.

**Showed:** An event with a maximum age of a minute stayed queued, with no dead letter or record, behind one for `$LATEST` that had no maximum age.

**Cause:** A function's events waited in one lane, and only the first has its age looked at while the lane is throttled.

**Fix:** Each alias or version has lanes of its own, and retries have theirs, since only they expire by default. They share the function's limit.

**Test:** `test_neither_a_new_dispatcher_nor_a_suspension_adds_to_an_events_maximum_age` in `tests/test_event_attempts.py`, and
`with_no_room_each_alias_has_an_events_age_looked_at_in_turn` in `crates/dispatcher`.

**Cost:** A function's aliases take turns, where they went in the order of arrival. No order is promised.
