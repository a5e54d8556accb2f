# On a starved machine, a mapping and six events had other runs than expected

**Found by:** [A run of the suite](../flaky-tests.md) at a load of over 350, and [a starved audit](../audit-runs.md). Neither record was kept.

**Showed:** `test_only_what_succeeded_is_deleted` counted other runs than it expects. Six events became dead letters with fewer than
three failures heard, and some retries seemed 0.2 s early.

**Tried:** Pausing nodes showed neither. So a whole cluster was confined to two cores, at a low priority beside busy loops, for 50 s. It ran events that always fail,
and 108 messages on six queues with a visibility timeout of 1 s. Each row is one run.

| Loops, and the cluster's niceness | Messages with exactly the expected runs | Most runs of one | Events with exactly three runs and three failures | Early retries |
|---|---|---|---|---|
| 4 and 5 | 108 | 3 | 101 of 101 | 0 |
| 6 and 10 | **22** | **11** | 85 of 85 | 0 |
| The same, with the fix. Four shards also changed hands | 100 | 4 | 93 of 93 | 0 |

## The mapping

**Cause:** A poller hides a message for 2 s at least, and again when half of that is left. One that was a second late let it become visible, and another of its own lanes received it.
The first lane's deletion then had a stale receipt, and the second lane was late in turn. So it could go on for as long as the starvation did, and each round used up a receive.

**Fix:** Once a lane has been late, its mapping hides messages for 20 s more, until none has been for a minute. The first late lane can still cause a repeat, which is allowed.

**Test:** `test_a_poller_that_is_always_late_does_not_receive_its_own_message_for_ever` in `tests/test_mapping_progress.py`.

**Cost:** In that minute, a lost dispatcher's messages come back 20 s later. So do failed ones, if the key may not call `ChangeMessageVisibility`.

## The events

Not reproduced. By their handlers' own clocks, all 279 had three runs and full waits, and each dead letter had the handler's error. The audit's handlers also wait for its witness, which was 49 s behind.
They then really time out, unheard, and [a stalled witness alone](../audit-runs.md#a-retry-that-came-early) breaks the same two checks.
