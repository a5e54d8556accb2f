# The region: what broke at full size, and what limits it now

**The problem.** Half a million invokes a second on 32 cores leaves 64 µs for each, load generator included. The first
run, at a twentieth of the size on a busy machine, spent 61 µs in the front-end, 45 in the generator, 28 in the worker and
4 in placement. We reached 286,000 a second, and later 410,000. Figures are single runs unless a range is given.

## The generator cost as much as the front-end

Its profile was flat: the `h2` client, Huffman coding and the system allocator. A client that does only what a generator
needs (one task for a connection, literal headers, no decoding of headers that it does not read) and mimalloc brought it
to 19 µs beside the front-end's 46, in one profile. This flatters the front-end a little: real clients Huffman-code their
signatures, and decoding them was 2% of its time.

Simulated runs also slept on tokio's timers, which can be 2 ms late. That alone would have been the whole target for
added wait, so they now sleep on a timerfd.

## Overload fed on itself, in three ways

The first full-size run held only 140,000 a second, on a host that kept its processors waiting 40% of the time. Of its
invokes 7.7% were cold, a lease took 2.5 s at p99, and three threads, which we took to be owners, were at 100%. We found
these by reading, and by overloading two front-end threads on purpose.

1. **Slow callers blamed the workers.** Owners believe a caller that complains of only one worker. Fourteen overloaded
   threads, each complaining of a different one, could have them all shunned, and a cold start was preferred to a warm
   sandbox on a shunned host. Now a caller that finds several workers slow keeps quiet, and owners cap the total too. An
   offer also no longer lapses if anything was heard since it was made.
2. **A cold start in a full cell was costly.** The owner looked at all 300 hosts for an empty seat, then asked three maps
   about each of 400 seats. It now knows when there is no empty seat, and asks only about a seat that would be the oldest.
3. **New work outran old.** To keep 6 MB payloads from hogging a thread, a link gave way after reading 64 KB. HTTP/2 went
   on admitting megabytes in each lap. So the longer the lap, the smaller the share of it spent finishing invokes. Links now
   give way only between the parts of a large payload.

The next full-size run, on a quiet host, had 0.06% cold starts. The hosts differed, so that is not a fair comparison.

## Shedding, or not

60,000 invokes a second offered to two front-end threads that can serve about 44,000, on a busy machine:

| | Successes a second | Late or missing answers |
|---|---|---|
| Shedding, with links that give way (item 3) | 17,900 | 0, but most invokes were refused for want of seats |
| Links mended, no shedding | 3,700 | 438,000 |
| Links mended, and shedding | 24,100 and 28,300 | 18,000 and 21,000 |

We kept shedding. It waits for a backlog that has lasted a second, so that the burst after a failover is served and not
refused. Our guess that it would hold a thread near its capacity was wrong: a refusal costs about 40% of an invoke, most
of it in HTTP/2, and at 90,000 a second little was left for anything else. **A front-end that is far over its capacity
still answers some invokes late.** Reading its sockets more slowly might keep its throughput, and would hide the wait in
the client's buffers; we have not built that.

## Shedding sooner

An overloaded run [below](#from-286000-a-second-upwards) broke a promise 169 times, and we had not kept which. So we overloaded a tenth of the region on four cores of
a busy machine, which served at best 53,000 a second: `lanternfish-lab run region --cases region --scale 0.1 --stretch 0.35 --threads 2
--set frontend_threads=1 --rate 65000`. In some thirty runs **every violation was an answer that came late or never. None was wrong.**

We suspected HTTP/2's flow control, since the deadline starts only once the body is read. But a body took about two laps, like any
other step. A log of each lap showed the cause. Shedding needed a second of laps that were *all* over 250 ms, and one shorter lap
began the count again. Laps are uneven, so for five seconds a thread let in far more than it finished, and was then 100,000 invokes
behind. Those reached their deadlines when a lap took a second. One quiet lap also ended the shedding.

Now a good lap takes only its own length off the count. And a lap is also slow if even its *luckiest* invoke waited 250 ms to be sent,
as in CoDel. That shows a standing queue while laps are still short, and one dead partition can't cause it. With one program, alternately:

| Offered | Rule | Successes a second | Late or missing answers |
|---|---|---|---|
| 65,000, three seeds | The old one | 33,500, 33,100, 36,900 | 41, 0, 96 |
| | **Both changes** | 52,800, 47,700, 48,800 | 0, 0, 0 |
| 80,000, two seeds; a build shared the cores in the second | The old one | 23,300, 2,400 | 11,168, 97,490 |
| | Only the gradual count | 21,700, 7,700 | 5,296, 96,743 |
| | Both, with a wait of 500 ms | 29,200, 7,300 | 21, 163,892 |
| | **Both changes** | 29,200, 12,200 | 0, 11,725 |

**From half as much again as it can serve, a front-end may still answer late.** Four more runs at 80,000 had 0, 0, 136 and 14,571 such
answers, and two at 100,000 had 1,052 and 69,270. In the last, refusals alone filled the thread. Letting in a quarter as many while
waits are long made no clear difference (0, 11 and 68 at 80,000), so we left it out. A cheaper refusal is the next thing to try.

**It was not enough at full size.** Runs of nine seconds had served nearly all of 500,000 a second. At 8bef1fb we offered that for a
whole minute, on a quiet machine whose closed loops had just peaked at 477,000 to 489,000. It served 140,000 a second. There were 8.3 million
503s, 738,000 429s, 116,000 timeouts, 27,000 invokes whose worker was given up though no fault was injected, and **190,334 late or missing
answers.** A front-end's CPU for each success rose from 33 to 111 µs and the generator's from 12 to 51, on the same cores. The short runs
had hidden this. We have one run and no profile, so the cause was not known. [overload.md](overload.md) has it, and what replaced this shedding.

## From 286,000 a second upwards

We had blamed the front-end's 16 µs in the kernel on links with tiny batches, and concluded that only an HTTP/2 server of
our own would help. That was wrong. Batches grow by themselves as a thread fills, so a cost that stays at the peak had to be
something else. **`h2` writes and flushes every body of more than 256 bytes by itself:** one system call for nearly every
answer, however many are ready. `frontend/src/cork.rs` holds small writes until the connection's task pauses.

The rest of the profile is flat, and mostly misses of the cache: a thread has ten thousand invokes in flight, and what one
left behind is cold when its answer comes. So we trimmed what an invoke touches. None of these was measured alone.

- One timer serves all the steps of a call.
- Every deploy made each front-end thread look each key up again, in a tree of 40,000 strings. Now only a change of keys does.
- The worker's task held its run's future twice, and the generator's held its request at three depths.
- Signatures are split with `memchr` and decoded with SIMD, and `h2`'s tracing is compiled out.
- The generator's record grew by doubling, and on a virtual machine the first touch of a page is slow: in one profile the
  kernel's zeroing of pages was 18% of everything. That was charged to the platform as wait. A lane now touches its record
  before the load begins.

**jemalloc did not help.** It hands back the block that was freed last, which should still be in the cache. Counted in units
of the same thread's SHA-256, since the machine was busy, the front-end took 31 with it and 29 with mimalloc.

On 32 cores, with each rate held for seven seconds at 85% of the closed loops' peak. The host kept our processors waiting
by very different amounts, so only the direction can be trusted, and we don't know what linking alone gave.

| | Peak | Held | Added p99, ms | CPU, µs: front-end, worker, placement, generator | Kept waiting, core-seconds |
|---|---|---|---|---|---|
| Before (held for a minute) | 337,000 | 286,000 | 177 | 47, 17, 9, 25 | |
| Most of the above, and 16 threads | 295,000 | 244,000 | 1,448 | 41, 15, 8, 18 | 381 |
| With fat link-time optimization | 466,000 | 392,000 | 834 | 35, 13, 6, 17 | 100 |
| With a batch window of 1 ms, and five workers | 483,000 | 410,000 | 57 | 32, 11, 5, 14 | 4 |

Fat linking took 330 s to build, so we kept thin, which takes 125 s in all. In the last row two workers were full, so the
scenario now has eight. Then we offered 500,000 a second, to 20 front-end threads with a window of 2 ms. **It did not hold:**
415,000 were served, 4% failed, the median wait was 1.6 s, and the checker found 169 violations, whose kind we did not keep
(overload has given late answers before). The front-end's cost *rose*, to 41 µs. Leave slack.
At `0433764`, with 8 threads to a front-end and a window of 1 ms, the same rate held for nine seconds with no failure and no
violation, at a median wait of 148 ms. The 169 were [most likely late answers](#shedding-sooner).

**A limit on NATS's memory nearly shipped as a collapse.** The first run of `--cases growth` found the region using 15 cores
while idle, and 500,000 a second offered gave 155,000 and then 125,000 served, with violations by the hundred thousand. With
40,000 zips a server was far over the 120 MiB that Go had just been told to keep to. With the limit lifted it held 470 MB, and
the idle region used 0.7 cores. The limit is gone.

## The lease's p99, and leases fetched ahead

At 100,000 a second on one partition the median lease takes 450 µs, so a p99 of 500 is out of reach of any trimming of the
tail. The owner is one thread, and answers each caller with a write that must wake a sleeping processor. With the machine 60%
busy at this rate, over half of that was the kernel's, and waking was its largest part. Fewer
front-end threads mean fewer writes in each of the owner's laps:

| Front-end threads | Lease p50 / p90 / p99, µs | Added p50 / p99, ms |
|---|---|---|
| 14, while being profiled | 600 / 1,500 / 10,000 | 1.7 / 12 |
| 8 | 450 / 900 / 1,500 | 1.6 / 2.8 |
| 6, with a tenth of the region, and that limit on NATS | 450 / 800 / 3,000 | 1.8 / 10 |

An owner's tick, mostly its sweep of seats, also stops it for about 100 µs for each partition, a hundred times a second. We did
not shorten it. The added wait includes the generator's own lateness (0.2 ms at p99) and up to 0.2 ms of a simulated run's.

[Leases fetched ahead](leases-ahead.md) were built and measured. They stay exact and halve the median wait on a real network, but
the p99 stays where it is, so we took them out.

## A million a second on 73 machines

**The first try collapsed** (`a432081`; 20 front-ends of five threads, 30 workers, 11 owners and spares, nine generators).
Offered 1,020,000 a second, it served 614,000. The rest queued for so long that a third of all invokes were late or never
answered, and the checker failed the run with 33 million such violations. No answer was wrong.

We had extrapolated from four front-ends, where an invoke cost one of them 40 µs and a worker 17. Here it cost 81 and 37,
and no thread of ours was even full. The tunnel that carries each front-end machine's packets was, at 95% of a core.
Each of 100 threads has a link to each of 30 workers, so a link carried an invoke every 3 ms, and every message was a packet
and a wake-up of its own. "Batches grow by themselves as a thread fills" is true only when the thread is what fills first.
One machine could not show this: its 3,000 hosts are in eight processes.

Options:

- *Fewer links,* by sharing one among a machine's threads, or by keeping a partition's tenants to a few front-ends. The first
  makes every invoke cross threads, and the second needs a load balancer that knows tenants. Neither was built.
- *A timer on each link,* like Nagle's. It would miss the clients' connections, which are as many.
- *Wake less often.* A thread that sleeps out the rest of a window before it looks at its sockets finds several messages on
  each, and writes to each at most once. It was thirty lines, since [replaced](batching.md), and covered every
  socket. An invoke crosses six event loops, so it waits about three windows more. It is a setting, off by default, since a
  node can't see that the network is what is full.

**The second try held** (`0fc2a4d`): 1,019,400 a second for a minute, with no failure, at 41 µs in the front-end and 16 in the
worker. It had a window of 5 ms, but also 27 front-ends of three threads, fewer connections from each generator, and the gains
above, so we can't say how much the window alone gave. The tunnels were still at 70 to 88%, and the added p99 was 600 ms.

## The region on 73 machines, again

One run, with simulated sandboxes: 27 front-ends of three threads, 24 workers, six machines with two placement
nodes each, three stores and 13 generators, 388 cores in all. The cluster had `batch_window_us = 5000`.

```sh
lanternfish-lab run region --cluster my-cluster/cluster.json --generators 12 --threads 3 \
    --rate 1020000 --batch-window-us 5000 --cases region,sale
```

| | Measured |
|---|---|
| Hosts, resident sandboxes, tenants | 3,000; 1,200,000; 40,000 |
| **Invokes a second, held for a minute** | **1,019,600,** with 651 deploys. Front-ends shed 0.04% |
| Added wait, p50 / p99 | 98 / 495 ms |
| CPU for each invoke, µs | Front-end 39, worker 16, placement 5 |
| A sale of 20,000 on top: buyers' p99 | **342 ms: a miss** |
| The checker | No violation in 100,961,996 invokes |

The waits are long, and the likely cause is the tunnels, which in an earlier run took 70 to 88% of a core on the front-ends that we sampled.
The window adds about 15 ms. No fault was injected this time. In that run, at 0fc2a4d, none was shed; then a worker's machine lost power, and 5 s later one
with two owners. That failed 16,253 invokes, each because its worker was lost, and 1,005,500 a second were served afterwards.

## The collapse is older than the latest shedding

We feared that [the last collapse](#shedding-sooner) was new. So we offered one machine 520,000 a second
(`--cases region --stretch 0.4`, with a window of 3 ms), taking turns. Neither commit holds, and three runs can't rank them.

| | Served a second | Failed | Late or missing answers |
|---|---|---|---|
| 8c5ea26 | 282,000, 332,000, 334,000 | 40%, 31%, 29% | 1,608, 99,560, 46,393 |
| 8bef1fb | 274,000, 281,000, 463,000 | 42%, 39%, 4% | 298,450, 44, 0 |

In all six the lease's p99 was beyond its histogram.

## The violations were late answers

**The problem.** `lanternfish-lab run region` on 32 cores reported violations in two runs of five, and we had not kept their kind. The lab now saves them.

The scenario finds the peak and then offers 85% of it, so a machine that gets busier meanwhile is overloaded. A quiet run with `--stretch 0.3` had no violation. With 32 busy loops started once the peak was
known, it had 3.6 million. **Every one was a late or missing answer, and none was wrong.** We infer that the earlier ones were the same. There were two causes.

- *The generator stalled itself.* A lane that was behind began every invoke that was due before it next looked at its sockets, so each batch was larger than the last. It noted
  invokes as sent long before it wrote them, and megabytes of answers lay unread in its own sockets. It now attends to them after every 1,024 invokes. The schedule and the checker
  are unchanged, and its lateness still counts in the added wait.
- *A front-end let new connections wait without a deadline.* After a GOAWAY a client opens others, and since each takes only 100 requests until the server has spoken, it opens hundreds a second.
  [That and three like it are fixed](overload.md#late-answers).

To tell them apart we ran `region --scale 0.05 --stretch 0.2 --cases region --threads 3 --set frontend_threads=2 --rate 80000`, and confined it with `taskset` once the hosts were full.
That is about ten times what two cores served. Other work shared those cores, with a load average of 25 to 90, so runs differ widely.

| Cores | Generator | Cluster | Violations |
|---|---|---|---|
| Two for both | Old | Old | 1,122,480 |
| | New | Old | 223,036 |
| Two for the cluster, and three for the generator | New | Old | 0, 4,973, 9,979, 162,413 |
| | New | New | 1, 44,308 |

The last two runs of the old cluster were made at the same time as the two of the new. So it was better, and not cured.

**The rest waited on connections that had been shed.** We logged each connection's events at both ends. Its last GOAWAY came up to 19 s after the shed, because
[it was drained a few bytes at a time](overload.md#after-a-connection-is-shed). These runs have the same command, with the cluster on two cores that it shares with
four busy loops, and the generator on three. Other work shared all five, and the rows were not run alternately.

| Front-end | Violations |
|---|---|
| Before | 8,192; 21,396; 8,525; 30,779; 24,041 |
| Draining in reads of 16 KiB | 1; 2,401; 0; 26 |
| And a trial that acknowledged the server's ping itself | 154; 0 |
| **Draining, and a GOAWAY that names the last stream at once** | **3,512; 136; 10; 904,** and with the generator's log 1,324; 0 |

The last row is no better than the second. Its first four runs had a load average of up to 103, and the generator's own p99 lateness was 2 to 5 s in all six; the case now reports that as `generator_late_p99_ms`.
In the logged run with 1,324, over 99% of a sample of the late invokes had been refused by one front-end and sent to another, and neither try alone was late. The generator's loop stalled
for up to 2.7 s there. In the three invokes that we read closely, it took 1.4 to 2.4 s from reading a GOAWAY to sending again, and 3 to 5 s more until it had a connection.
**So this command still reports violations on a starved machine.** Most are such sums. We did not explain the sample's three that were late on a single try.

## What limits us now

- **The whole machine, at 62 µs an invoke,** of which the front-end has 32. Half a million would need every core full, with no
  slack. No function is over 5% of the profile; copying and allocating lead it. [More trimming](invoke-cost.md) gained about 5%.
- **Waking threads.** At 10,000 invokes a second an invoke costs 406 µs, and at 286,000 it costs 75: nearly all of the
  difference is wake-ups and system calls that a batch shares. The same wake-ups set the lease's time.
- **Overload,** though it [no longer collapses](overload.md) at the front-end or the owner.
- **Real sandboxes on a crowded kernel** start at 200 to 300 a second on 8 cores. With 4,000 on 4 cores, starts fell to about 50 a second. With 2,000, the top of
  our share of the profile was `xas_load` and a contended mutex, which fits each mount costing more as memory cgroups
  multiply, but [it was the other way round](slow-starts.md). The machines' own memory scanner took up to another core.
