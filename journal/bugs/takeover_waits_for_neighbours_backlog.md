# After a takeover, queued events wait for a neighbour's backlog to be read

Open.

**Showed:** When a dispatcher takes over a shard, events that were already queued start only once the shard's whole log has been
read from two stores. New events start at once, and nothing is lost, but an event with a short maximum age can become a dead
letter meanwhile.

**Cause:** Whether an event has finished may be told anywhere later in the log, and a shard's tenants share one log, payloads
included.

**Fix:** None yet. Starting events as they are read would run again every finished event that is not yet trimmed. Reading one
tenant's part first needs notes and payloads apart, or a subject for each tenant, which is a new format and ends the sharing of
batches.

**Test:** `test_after_a_takeover_an_event_does_not_wait_for_a_neighbours_backlog_to_be_read` in `tests/test_event_limits.py`,
expected to fail.

**Cost:** None.
