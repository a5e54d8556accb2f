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

**Cost:** A congested link still carries some payloads more than once. An event whose payload alone takes longer than its function's timeout and 2 s more is still sent again until the link is faster.

**Still open:** A model testing this fix found that a backlog of smaller events is sent many times over. At 50 Mbit/s, 638 of 2,000 events of 60 kB ran in 51 s, for ten sends each. Of 70 kB, 1,430 ran, for two or three each. Of 100 of 1 MB, its own run got 75 through in 46 s.
By reading, payloads of up to 64 KiB queue on the link with no pacing, and arrive too late. None is lost. No fix was tried, and no test shows it.
