# A dispatcher's successor queued a tick that was already in the log

**Found by:** A model looking for why `test_no_tick_is_lost_or_given_a_second_id_whatever_befalls_its_dispatcher` failed in one
run of the whole suite. That run's message was lost.

**Showed:** A dispatcher was killed once its tick had reached the stores. The tick ran twice, though that dispatcher had not run
it. One that it had run could so run three times after one fault, where the manual and that test allow two.

**Cause:** A tick's event and the checkpoint that covers it are two writes. The successor ran the event from the log, and also
queued the tick again.

**Fix:** The ledger keeps the IDs of the log's latest 8,192 events. A new holder does not queue a tick that is among them, if that
has finished or is on a majority of the stores.

**Tried:** The old test passed over 40 runs of the unfixed program at loads of 90 to 200, half of them with `--stalls`. Reading
the timetable, the checkpoints and timers' revisions showed no way to lose a tick.

Then that test's first 20 ticks and its cut were run with the dispatcher's writes delayed by 20, 50 and 80 ms, once each. Before the
fix five ticks ran three times, which that test forbids of its `tick-4`. After it none did. No tick was lost in either.

**Test:** `test_a_tick_whose_dispatcher_is_killed_during_its_write_is_not_queued_again` in `tests/test_tick_losses.py`. Unlike the
lab's `ticks`, it kills during the write every time.

**Cost:** 400 KB for each shard.
