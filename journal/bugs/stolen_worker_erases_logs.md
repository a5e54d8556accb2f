# A worker that was broken into could erase everyone's logs

**Showed:** With a worker's certificate, a flood under made-up log IDs, understated sizes or malformed subjects deleted an honest
tenant's lines.

**Cause:** The full stream deleted its oldest messages. Trimming did harm too: made-up logs each had a fair share, and bytes that
no subject accounted for were taken from the largest honest logs.

**Fix:** A full stream [refuses new lines](flood_outruns_log_trim.md). Logs of no known tenant get only the room that tenants
leave, or else a sixteenth. Unexplained bytes cut no tenant's share, and make control search the stream for messages that are
malformed or larger than their subject says, and delete them. While such a flood goes on it can still keep the store full, and so
hold up new lines: NATS has no limit on one user's rate.

**Test:** `test_nor_does_a_flood_from_a_worker_that_has_been_broken_into` in `tests/test_log_store.py`.

**Cost:** None without such a flood.
