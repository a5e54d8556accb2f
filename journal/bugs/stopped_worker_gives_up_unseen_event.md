# A stopped worker gave up an event that no handler saw

**Showed:** A worker was stopped while it wrote a 1 MB event. The event became a dead letter, as the function's own timeout.

**Cause:** The handler's time was counted from the start of the write, whatever the worker did meanwhile.

**Fix:** That of [stopped_worker_fails_a_finished_event](stopped_worker_fails_a_finished_event.md). A runtime that refuses to read still times out as its own fault.

**Test:** `test_an_event_whose_worker_is_stopped_while_sending_it_still_runs`.

**Cost:** A handler that really overran while its worker stood still is reported as unknown, and its event runs again.
