# Stored times came from more than one clock

**Found by:** A model testing the triggers.

**Showed:** A successor whose clock was 55 s ahead repeated a running event after 5 s, and retried another 55 s early. A control
node that started while two stores were down ran a minute slow.

**Cause:** An event's next try was stored by its dispatcher's own clock. Control used the lower bound of the stores' clock as the
time, and without a majority that is a minute early.

**Fix:** Next tries are stored and judged by the stores' clock. `StoreClock::now` is the best estimate from the stores that have
answered, and control's triggers use it.

**Test:** `test_a_successor_with_a_fast_clock_retries_no_event_early` and
`test_a_control_node_that_starts_while_two_stores_are_down_is_not_a_minute_slow` in `tests/test_tick_losses.py`.

**Cost:** None.
