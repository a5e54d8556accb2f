# A stream that the platform held up was said to have timed out

**Showed:** In the audit with seed 70233, a worker was cut off for 3 s of a stream's 4. The handler had finished after 0.7 s, and its client read eagerly. It got 7 pieces of 12, and `Sandbox.Timedout`.
A front-end that was stopped did the same.

**Cause:** A worker that waits for credit could not tell a slow client, which counts against the timeout, from a link or a front-end that stands still.

**Fix:** While its client holds a window shut, a front-end sends a credit of nothing every 50 ms. A worker that waits and hears none for 150 ms counts the rest as its own delay,
as it does its own stalls, and the run ends in `Lanternfish.OutcomeUnknown`.

**Test:** `test_a_stream_that_its_front_end_held_up_is_not_said_to_have_timed_out` in `tests/test_streaming.py`, and the one after it. The next shows that a slow reader still times out.

**Cost:** Twenty small messages a second for each blocked stream.

**Tried:** At first 400 ms of each silence were forgiven, so a front-end that was stopped for 250 ms again and again still got the function blamed. Delays of under 150 ms each [still count as the function's time](short_stalls_time_out_stream.md),
like a worker's of under 100 ms.
