# A full backlog dropped a tick after five seconds

**Found by:** It was on record in [the design](../schedules.md).

**Showed:** A tick whose tenant's backlog was full was tried five times, a second apart, whatever its maximum age.

**Cause:** A waiting tick held back the shard's one checkpoint, so a takeover would have repeated its neighbours' ticks.

**Fix:** A checkpoint lists the tenants whose ticks have waited over 2 s, each with its own time. A tick waits until its maximum
age, or for its share of a day by `MaximumRetryAttempts`. Only ticks from before a takeover are thinned out after an hour. A shard
also notes a checkpoint before it has any timer, or its first tick would be lost in a stop of over an hour.

At first those checkpoints counted in `event_notes_written_total`, so a test that waits for an event's note killed its dispatcher too early.
The metric counts only notes about events.

**Test:** `test_a_tick_outwaits_a_full_backlog_and_a_takeover_meanwhile` in `tests/test_tick_losses.py`. Also
`a_tick_that_waits_is_left_to_the_successor_and_repeats_no_other_tenants` in `crates/schedules`.

**Cost:** A new kind of record in the event log, from cluster version 11. Before that, a takeover repeats the shard's ticks since
the one that waits.
