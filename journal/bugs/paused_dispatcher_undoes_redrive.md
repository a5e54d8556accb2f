# A dispatcher that woke from a pause undid a redrive

**Showed:** A dispatcher paused during a run. Another gave the event up, and the tenant mended the function and redrove it. The
first then woke and made it a dead letter again, with the old code's error.

**Cause:** An attempt saved its outcome under the ledger's latest revision, whatever had happened since it began.

**Fix:** An attempt remembers its revision, and drops a failure (and its record) once the ledger has moved past it. A success
still finishes the event. A dispatcher that has not yet read the redrive could reach the same revision by its own notes, so a
redrive skips 64 revisions.

**Test:** `test_a_dispatcher_that_wakes_from_a_pause_does_not_undo_a_redrive` in `tests/test_dead_letters.py`.

**Cost:** While two dispatchers run one event, a failure may go uncounted, so the event may have one more try.
