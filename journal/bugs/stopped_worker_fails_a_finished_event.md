# A stopped worker failed an event that had finished

**Showed:** A handler returned in a third of its timeout while its worker was stopped. The event became a dead letter, as the function's own timeout.

**Cause:** On waking, the timer fired before the reply was read, and the outcome claimed that the handler had had all of its time.

**Fix:** A ticker on the worker's loop adds up the time for which that loop stood still (`stalls.rs`), and the warden records how long a thaw took. A run that lost over 200 ms and over 1% of its time so ends as `OutcomeUnknown`, which counts among an event's ten interruptions. A reply that is already waiting is read first. The same goes for an init.

**Test:** `test_an_event_that_finishes_while_its_worker_is_stopped_uses_no_attempt`.

**Cost:** A handler that really overran while its worker stood still is reported as unknown, and its event runs again.
