# On a starved machine, a mapping and six events had other runs than expected

Not reproduced.

**Found by:** [A run of the suite](../flaky-tests.md) at a load of over 350, and [a starved audit](../audit-runs.md). Neither record was kept.

**Showed:** `test_only_what_succeeded_is_deleted` counted other runs than it expects. Six events became dead letters with fewer than
three failures heard, and some retries seemed 0.2 s early.

**Tried,** once each:

| Fault | Work | Result |
|---|---|---|
| The only dispatcher paused for 2.5 to 3 s, about every 4 s | That test's first three messages, on 12 queues | Exactly the expected runs, on all 12 |
| Dispatchers and the worker each paused for 0.1 to 2 s, 40% of the time | 150 events that always fail | 143 ran three times and 7 four times. None ran less, and each dead letter had the handler's error |

**What remains possible:** A poller that gets no CPU can't keep a message hidden, so it may run again. A handler that waits for a
starved witness really times out, unheard. Both are allowed. The waits between retries were not timed in these runs;
`tests/test_event_repeats.py` times them after real timeouts.
