# Large events never ran on a slow link, and were sent again without end

**Found by:** A model checking a record of the whole cluster under faults.

**Showed:** At 10 Mbit/s, an event of 1 MB was sent 35 times in 32 s and did not run. At 50 Mbit/s, 2 of a backlog of 100 ran in 42 s.

**Cause:** An event has its whole timeout or does not begin, so it must begin within 600 ms of its lease. Its payload had to travel in that time, and was dropped when it came too late.

**Fix:** The worker lets the payload [arrive](slow_payload_loses_its_lease.md), refuses the run, and keeps the bytes for a second. The dispatcher takes another lease at once,
and names the earlier run in place of a payload.

**Tried:** That alone ran none of ten events at 8 Mbit/s. Others' payloads kept 0.4 s of bytes in the kernel, which delayed the second lease and then its permit. So if a run with a kept payload expires too,
no new large payload is sent on that link until it has drained for a second.

With three workers, only 59 to 64 of the backlog then ran in 42 s, and over 210 MB were sent: the second lease was mostly for another worker. Asking for it without a pause gained nothing by itself.
So an event declines up to four leases on workers that lack its payload. All 100 then ran in 25 s, with 111 MB sent. Each figure is one run.

**Test:** `test_events_that_each_take_a_second_to_arrive_are_run`. It has one worker, so declining a lease has no test.

**Cost:** A congested link still carries some payloads more than once, as does a shard that moves to another dispatcher. So does an event that gets no second lease within the 3 s for which the worker keeps its payload,
which `test_an_event_that_is_throttled_when_its_payload_has_arrived_is_not_sent_again` is expected to show. Keeping payloads for longer would let a throttled backlog fill workers' memory.

## Small events

A model testing that fix found that at 50 Mbit/s, 638 of 2,000 events of 60 kB ran in 51 s, for ten sends each. Payloads of up to 64 KiB queued on the link without bound, and arrived too late.

A dispatcher now has a window for each worker, as TCP does. A ping follows the bytes, and the window is what arrives in about 100 ms. At 10 Mbit/s, 200 such events ran in about 10 s, with 12.1 MB sent for 12.0.
Before, 24 MB had been sent with some still queued. The test is `test_a_backlog_of_small_events_is_not_sent_many_times_over`. The window starts at 64 KiB, so a burst of such events takes a few round trips to reach its pace.

## A payload that outlasts its function's timeout

It was sent again without end, since the worker dropped it a second after the refusal, while it was still arriving.

| Tried, with 1 MB at 1 Mbit/s and a timeout of 1 s | Result |
|---|---|
| The worker keeps it until 3 s after it has arrived, and the dispatcher remembers that | 3 MB sent, and no run. The second run waited 2 s behind the payload, and was given up as interrupted |
| The second run also waits until a ping from behind the payload has been answered | It ran after 8.5 s, with 1.04 MB sent |

The test is `test_an_event_that_takes_far_longer_than_its_timeout_to_arrive_is_run`. A payload is known by its place in memory. So a mapping keeps its batch's event from one try to the next, which
`test_a_batch_that_takes_far_longer_than_its_timeout_to_reach_a_worker_is_run` shows.
