# Overload

**The problem.** Offered 500,000 invokes a second, a few in a hundred over its peak, one machine served 140,000 and answered
190,334 late or never. An owner that lost 72% of its CPU failed 56% of its invokes. We had [shed load](region.md#shedding-or-not) at
the front-end, twice over, and had guessed at the rest.

**How we found the cause.** At full size everything is slow at once. So we ran a tenth of the region with each role pinned to cores
of its own, starved one role at a time, and read every node's counters each second. The machine was busy with other work, and
each figure below is one run unless it says otherwise.

```sh
lanternfish-lab run region --cases region --scale 0.1 --stretch 0.25 --seed 5 --threads 4 --set frontend_threads=1 --rate 110000
```

There were two collapses, and neither was gradual.

- *The front-end began more than it could finish.* Reading, checking a signature and asking for a lease are about 60% of an
  invoke's cost, and a thread did that for all that arrived. So at 1.7 times its capacity it finished nothing: in two seconds
  successes fell from 64,000 a second to 8,000. Shedding began a second later, with 170,000 invokes half done.
- *The owner answered questions that nobody was waiting for.* With 5% of a core it served 8,000 a second until its queue
  was as long as the timeout. From then on every lease came too late and was given back, and it served **none**.

## The owner

An owner that has not caught up with a caller's link for two seconds refuses that link's acquires, which costs it next to nothing,
until it has. From then on it waits only 200 ms, until it has refused nothing for two seconds. The caller answers 503.
With 18% of a core and 70,000 a second offered, it served 38,000 a second, steadily. That is about what so much CPU can grant.

A window of acquires at each caller would have kept the excess off the network too. We didn't build it, because a caller can't tell
a slow owner from its own slow thread, or from acquires that wait on purpose. The price of the simple rule is that it is blind to
tenants: in overload, all in the partition lose the same share.

## The front-end

Two threads, offered 110,000 a second:

| Design | Successes a second | Late or missing answers |
|---|---|---|
| Before (8949307): shed after a second of slow laps. Two runs | 25,600; 13,700 | 11; 84,856 |
| Begin 512 requests in a lap, and queue the others as tasks (f43acd0) | 1,500 | 590,348 |
| No queue: refuse what exceeds 512 in a lap, once a burst has passed 8,192 | 12,100 | 33 |
| The same, with 2,048 | 5,100 | 48,949 |
| Read each connection for its share of a lap, and queue the rest as bytes | 30,800 | 175,383 |
| And a window of 16 MiB. Two runs | 36,400; 45,300 | 54; 23,643 |
| **And a turn's length fixed when it begins (740e382), offered 130,000. Two runs** | **33,900; 37,900** | **0; 0** |
| The same, offered 170,000, on a quieter machine | 44,800 | 0 |

**We expected the queue of tasks to win, and it was the worst.** A request that `h2` has parsed is several kilobytes, and the
largest item in the profile was the kernel zeroing new pages for them. Slower laps made a longer queue, and a longer queue slower laps.
Refusing at once failed for a like reason: a thread that reads all that has arrived has laps of thousands of requests, which leave the
cache, and there a refusal took 17 µs. Nothing helps once a request has been parsed, so the limit must be on reading.

We had [put that off](region.md#shedding-or-not), because it hides the wait in the client's buffers. The answer is to go on emptying
the socket, into a queue of bytes that knows when each piece came ([`intake.rs`](../crates/frontend/src/admission/intake.rs)). The delay is then exact,
counts against the timeout, and belongs to one connection, so a quiet neighbour never queues. Two simpler signs were rejected on
paper. "The socket has not been empty for a second" is also true of closed loops that are served well, and a kernel's buffer
is often too small to show 200 ms.

Two mistakes hid the wait again:

- HTTP/2's default window of 1 MiB held bodies back at the client while their headers ran ahead, looking fresh.
- A turn's length grew with the bytes that it read, so on a connection that had few requests under way it never ended. That is just the
  state of one whose requests are being refused: it swallowed its whole queue in one lap, and let all of it in.

**The peak rose too,** which we did not expect. Short laps stay in the cache, so a thread that falls behind no longer
gets slower for it. On 20 cores, at 0.6 of the region, closed loops peaked at 392,000 a second where they had at 308,000. Offered
330,000, the old code served 255,000 and the new 310,000; offered 450,000, the new served 297,000. No answer was late in those runs.
The command and seed that had collapsed on 32 cores of an EPYC served 498,000 a second on a Xeon's, and none failed. The fairest
comparison, [three turns each on one quiet machine](../docs/performance.md#on-one-machine), is less striking: the old code collapsed in one run and the new in none,
and when both hold they cost the same.

## What remains

- **A refusal costs about 10 µs,** half of an invoke, nearly all of it in HTTP/2. At twice its capacity a thread serves half of
  what it could, and from about two and a half times it can't even refuse in time.
- **Offered 600,000 a second, the lab itself failed.** Its generator opens another connection when one is full, and ran out of
  its 20,000 descriptors, so that run has no verdict. Thousands of busy connections would also defeat the limit on a lap,
  since each may read 8 KiB. HTTP/1.1 clients are never shed: each connection has one request at a time.
- **Workers shed nothing.** With eight of them on one core, and all placement nodes on another, 120,000 a second offered gave 82,000
  and no late answer. But the median wait was 3 s, the owner kept changing, and 13,000 invokes ended with an unknown outcome.
- **Its cost at a light load is not settled.** In one pair of runs at 100,000 a second on one partition, the added p50 and p99 were
  1.16 and 3.5 ms, against 1.02 and 3.0 before.
