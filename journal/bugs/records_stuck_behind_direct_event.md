# Records waited for ever behind an event that waited for them

**Showed:** With destinations a → b → z, b was paused and got one event of its own. Records queued behind that until they took
half of their quota. When b was resumed, nothing ran.

**Cause:** An event that waits for room for its record keeps its place at the front of its function's lane. The records behind it,
which alone could make room, never got a turn.

**Fix:** A function's records have a lane of their own. Both lanes count toward its limit, and take turns.

**Test:** `test_records_overtake_an_event_that_waits_for_the_room_that_they_hold` in `tests/test_event_attempts.py`.

**Cost:** A function's records and its other events no longer start in one order, which was never promised.
