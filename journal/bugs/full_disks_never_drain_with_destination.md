# Full stores never drained if the events had a destination

**Showed:** Events for a paused function with a destination filled the stores. After it was resumed they all stayed queued, and
every tenant's events got 503.

**Cause:** An event finishes only once its record is stored, a full store takes no records, and only finished events make room.

**Fix:** When a record's write is not confirmed, the dispatcher enters its batch in the ledger and keeps the payload in memory.
The record runs from there, on its event's turn if need be, and keepers copy it to the stores as soon as they take it. The event
finishes when its record has finished or is on a majority, so a crash still loses nothing. A record that fails for good meanwhile
is listed as a dead letter, and purging it lets its event finish.

**Test:** `test_full_disks_drain_though_every_event_makes_a_record` in `tests/test_event_faults.py`.

**Cost:** None while the stores take writes. While they don't, an event holds its turn until its record has run.

**Tried:** On paper, writing records out of the disk's reserve. A log frees space only from its start, a file of 8 MB at a time,
and records go to its end. So the reserve would have to hold a record for every queued event.
