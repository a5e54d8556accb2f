# A destination's record left out a payload of over 1 MiB

**Found by:** A model that compared the manual with P37.

**Showed:** A response of 6 MB reached its destination as `{"omittedBytes": 6000002}`, and nothing else told of the loss.

**Cause:** Records nest as destinations chain, so each payload was held to an event's size.

**Fix:** The two payloads share the 8 MiB that the log takes, which holds the largest event with the largest response. Further along a chain one may still not fit. The response is then kept first,
the record is sent as before, and the event also becomes a dead letter, `DestinationFull`, which holds the request.

**Test:** `test_a_record_holds_the_largest_payloads_or_its_event_becomes_a_dead_letter` in `tests/test_events.py`.

**Cost:** A destination can get an event of 8 MiB, where 2 was the most.
