# A backup had no queued events or dead letters

**Found by:** It was on record in `docs/recovery.md`.

**Showed:** A cluster that was restored after the loss of its stores had none of the events that had been answered with 202, though they had been waiting when the backup was taken.

**Cause:** `backup` read etcd and the bucket, and never the queue's stores.

**Fix:** `backup` reads each shard's log from every store that answers, into the dispatchers' own ledger, and saves what is unfinished, sealed. It needs no dispatcher. A reader that a trim overtakes goes on to the log's new end,
where compaction has put what it missed. With fewer than two stores it saves what it found, and both it and the restore warn.

A restore makes each event a dead letter, with its own ID, and dead letters stay as they were. An event that the stores still hold is left alone. So a restore can be repeated, and one that
replaces only etcd disturbs no live event.

At first batches kept their IDs, and those that the stores had retired were left out too. A model testing stored data restored a backup, deleted its tenant, and restored a later one: 21 of 26 events were missing, with no warning.
The log does not say whether a run or a deletion finished an event. So finished ones now come back, in batches with new IDs.

**Rejected:**

| Option | Why not |
|---|---|
| Queue them again | Most have run by the time of a restore. At least once allows that, but a handler may not remember IDs for as long as a backup is kept, and nobody would have chosen it. A redrive is one command |
| A new cause for these letters | A dispatcher of 0.3.0 could not read the log. `Interrupted` has been unused since 0.1.0, and the letter's error says what happened |
| Copy the logs as they are | That is up to six times the size, and keeps the payloads of finished and purged events |

**Test:** `tests/test_backup_events.py`. It replaces a test that expected a restored event to run by itself.

**Cost:** A backup reads every log three times, needs room for the backlog, and waits 10 s for a store that is down. With 20 MB queued beside a busy neighbour, a backup took about a second, as did its restore. Paused for 3 s at a time, it still had every event.
Restored letters count towards their tenant's backlog until they are redriven or purged. Events that were accepted after the backup are in no backup.
