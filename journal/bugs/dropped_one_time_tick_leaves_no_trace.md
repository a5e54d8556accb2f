# A dropped tick left no lasting trace

**Found by:** A model testing the triggers.

**Showed:** A schedule with `ActionAfterCompletion=DELETE` vanished though its tick was dropped. Any other showed the dropped tick
as its last run, and lost the error with its dispatcher. A mapping lost its last run and error in the same way.

**Cause:** Control took a tick that was no longer pending for one that was queued, and errors were only in the dispatcher's
memory.

**Fix:** The dispatcher keeps a note of each failing schedule and each mapping in etcd, outside the catalog, and its successor
reads them. A dropped tick waits for its note to be stored. A schedule is `failing` from a dropped tick until a queued one, its
last run is the tick before those, and it is not deleted. A new timing keeps the old one's last tick.

**Rejected:** Notes in the event log, all of which would be written again at every trim. A dead letter for each dropped tick, for
which a full backlog has no room.

**Test:** `test_a_dropped_tick_is_no_run_and_is_shown_by_later_dispatchers_too` in `tests/test_tick_losses.py`.

**Cost:** A write to etcd when a schedule starts or stops failing. A mapping's note is written every ten minutes while it runs,
and at most every 30 s while its state changes. A dispatcher that dies while etcd is down loses what it had not stored.
