# Dead letters were not found by the name under which they were listed

**Showed:** `events list` showed letters of `f:live`, and `events list f:live` or `events redrive f:live` found none and exited 0.
Nor did the function's ARN.

**Cause:** The filter was compared with the bare name, unparsed.

**Fix:** Control parses it as it does any function's name, and refuses what is none. A qualifier selects the events that were sent
to it, so `purge f:live` spares other aliases' letters.

**Test:** `test_dead_letters_are_found_by_alias_and_by_arn` in `tests/test_dead_letters.py`.

**Cost:** None.
