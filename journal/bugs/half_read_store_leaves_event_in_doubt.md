# An event did not run if the store that first showed it died half read

**Showed:** Found by reading. A store connects, the dispatcher finds a new event in its history before the other two have
announced it, and the store dies again. The event, though confirmed by the other two, does not run until some store next connects.

**Cause:** An event from a store's history waits for the end of that history, and nothing else released it.

**Fix:** Such events are also released when a store disconnects, if a majority has been read.

**Test:** `an_event_runs_though_the_replica_that_first_showed_it_dies_half_read` in `crates/dispatcher`.

**Cost:** None.
