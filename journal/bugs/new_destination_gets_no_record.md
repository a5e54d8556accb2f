# A destination that had been acknowledged got no record

**Showed:** While an etcd follower paused, a function was given a destination and then sent an event. In 11 tries of 24 the event
ran and finished, and no record was made.

**Cause:** A change is acknowledged once the partition's owner has it, but the dispatcher took an event's policy from its own
catalog. Retries, ages and suspensions could be stale in the same way, so an event could be given up early.

**Fix:** Before each try the dispatcher asks the owner for the event's terms. That works while etcd is down, as events must.

**Test:** `test_a_dispatcher_with_an_old_catalog_knows_of_a_new_destination` in `tests/test_event_attempts.py`.

**Cost:** One more request to the owner for each try, and a new message between them. While a partition has no owner its events
don't expire; they could not run either.
