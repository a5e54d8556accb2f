# Admission by measured pressure

**The decision.** A worker samples which runs are runnable, and lets a tenant have about two runnable threads for each core that it gets. The rest queue, and are
refused on arrival if their measured cost says that the queue is too long. [docs/overload.md](../docs/overload.md#when-cores-run-out) has the rules.

## The problem

At e08104c9 a run was refused only for seats, memory or the queue of starts. The kernel shares cores equally, so at twice a worker's capacity every run was slowed until it timed out.
With handlers of 0.1 or 0.2 s and timeouts of 3 s, two cores served 5 to 22% of their peak, and 147 of 150 healthy events of 0.5 s became dead letters. A reservation that happened to fit gave 99%.

## What others do

| System | Its signal | Why it does not carry over whole |
|---|---|---|
| CockroachDB | Runnable goroutines for each core set the number of slots | It owns its scheduler. We must sample the kernel's. **We took this signal** |
| Netflix's adaptive limits | Latency against its best | Built, below |
| CoDel | Time in a queue that never empties | It refuses only after the wait. We took its short standing queue |
| DAGOR, Breakwater | Queueing delay, passed upstream | We took the report upstream: the owner refuses for a full worker |

We read CockroachDB's account for this work. The other rows are from memory. We did not use the kernel's pressure files: they can be turned off, and they say that a task waited, but not how many did.

## Two designs

**A, by latency alone,** is the commit "Try admission by latency alone": a gradient limit for each version before a CoDel queue. It is a fifth of the code, and reads nothing. We did not tune it.
**B** is what stands. Both ran behind the real scheduler in a seeded model (`cargo test -p scheduler --test admission -- --ignored --nocapture`), at ten times the capacity, with one seed.

| Handler, on two cores with a timeout of 3 s | A: goodput, timed out, refusals' p99 | B |
|---|---|---|
| 100 ms | 101%, 0, 0.76 s | 100%, 0, 0 |
| 100 ms on average, varying | 55%, 0, 0.71 s | 101%, 0, 0 |
| 2 s, on eight cores | 10%, 97%, 0.77 s | 99%, 1%, 0 |
| 50 ms, and then a sleep of 1 s | 48%, 0, 1.02 s | 96%, 0, 0 |
| The sleep first | 56%, 0, 0.77 s | 100%, 0, 0 |
| 20 functions | 79%, 16%, 1.02 s | 101%, 0, 0.27 s |
| 40 tenants | 66%, 36%, 1.04 s | 94%, 2%, 1.02 s |

A also refused 28 to 101 invokes at 70% load when handlers slept or varied, where B refused at most one. It takes a lucky short run for the best case, and learns only when runs end.
In one run of the lab's `saturation` on four cores of a busy machine, A's goodput was 18 to 35%. B's was 91 to 95% in one such run, and 77 to 103% in another.

## Results

`lanternfish-lab run saturation --stretch 0.8`, whose worker has eight of 32 quiet EPYC cores, alternately with e08104c9, three runs each. It was before the last fix below. Times are in ms.

| Case | Goodput | Timed out | Refusals' p99 | Served p99 | Others' p99 (quiet: 2.6 to 3.6) | Recovery, s |
|---|---|---|---|---|---|---|
| Before, 2x | 44, 43, 51% | 45, 41, 38% | 1,026 to 1,035 | 2,832 to 2,855 | 19, 61, 140 | 4.5 to 5.0 |
| Before, 10x | 44, 46, 50% | 44, 44, 42% | 199 to 851 | 2,853 to 2,861 | 7, 8, 106 | 4.7 to 5.2 |
| 1x | 91, 89, 90% | 0 | 1, or none refused | 718, 452, 708 | 5.3 to 5.5 | 0 to 0.5 |
| 2x | 94, 93, 95% | 0 | 6 to 7 | 1,018, 994, 907 | 5.2 to 5.4 | 0.1 to 0.7 |
| 5x | 95, 93, 94% | 0 | 18 to 19 | 997, 969, 974 | 5.2 to 5.8 | 0.3 to 0.5 |
| 10x | 93, 92, 94% | 0 | 18 to 34 | 984, 960, 892 | 5.5 to 5.8 | 0.4 to 0.7 |
| Half of the CPU taken | 87, 82, 82% | 0.7, 0, 0% | 17 to 20 | **2,221, 1,032, 1,202** | **29 to 32** | 0 |

No bystander failed. Of 160 events, 134 became dead letters before and none now, in one run each. The peak has no bystanders, who take about 3% of the cores, so 97% is the roofline.
With half of the CPU taken in slices of 10 ms, every step of an invoke may wait out a slice, and we did not measure bystanders under that theft without a sale.

| `onsale --checkout python --stretch 0.3`: buyers' p99 | e08104c9 | After |
|---|---|---|
| `step`, three runs | 13% failed; 767; 700 | 761, 892, 789 |
| `hostile`, one run | 27 | 45 |
| `two-sales`, one run | 265 | 38 |
| `alias-move`, one run | 14 | 15 |

Nobody was refused. **The step's target of 400 ms was missed, and it may be a tenth slower.** Its wait is the queue of starts, which admission does not shorten. One pair can't tell whether the hostile sale got slower.
Bystanders' p99 in the step was 13 to 17 ms against 7 when quiet, as before. The cost of a warm invoke was not measured: that run failed for both builds. By reading, it gains a few table look-ups and no system call.

## Wrong guesses

Each was found in the model or by a tester, and most now have a test in `crates/scheduler/tests/admission`.

| We thought | What happened | Now |
|---|---|---|
| Brief runs need not count | A flood of 5 ms runs swung between an open and a shut gate, with 105 sandboxes and refusals after 0.2 s | Under pressure each counts by its cost: 32 sandboxes, refusals at once |
| Runnable runs are enough | Handlers that sleep first are let in long before they show | They are paced by their cost |
| A pace and a hard limit combine | Each stop left a gap one sleep later: 62% goodput | A looser limit gave 84%, and a pace that slows gradually 100% |
| Runnable means hungry | By reasoning: on a starved machine, a handler that polls is mostly runnable | After a sleep it counts only once it has used 2 ms |
| A queue in order is fair | Five runs of 3 s made 155 of 265 brief ones of the same function fail | Outliers count half, and one run may pass them: 3 of 265 |
| A run that timed out shows its cost | It shows too little. A sleep of 1.5 s and then 0.2 s of CPU gave 13% goodput | It counts as half done, and sleep counts against the timeout: 60% in one run, and 43% in another |
| Many busy tenants should all be held back | A quiet one beside eight was refused a run that had ample time, and a stale pace refused sleepers on an idle worker | A lone run that can finish begins, and a run that oversleeps halves the pace. In one run each, 4 of 4 were served, and 18 of 482 refused in place of 214 |
| Small neighbours need room for their bursts | A sale's quota stayed at 1.1 of 2 cores | They count with their mean: no quota, and 15.3 buyers a second against 15.5 alone |

In a full sale, workers that lost half of their CPU kept half of an equal share, because their event loops were not late. A worker now adds stolen time and the length of the kernel's run queue to the
delay that it reports. [On many machines](where-time-goes.md#with-admission) the slowest then got far fewer starts.

## What remains

- **The full Node sale is [three to four times slower](where-time-goes.md#with-admission) than with 0.4.0,** since workers hold runs while cores idle. One attempt failed.
- A tester's warm bursts of 150, each 25 ms of CPU around a sleep of 1 s, had 200 of 450 refused on two cores. 0.4.0 served them all, with waits of up to 1.6 s. It is not fixed. The tester suspects that the hidden cost is counted twice.
- The same tester sent 16 runs of 0.5 s with a timeout of 60 s. Ten were refused, as the bound of 2 s on a wait demands, where 0.4.0 served all in 4 s.
- The first wave of a function that has never run is admitted blind, if it sleeps first or needs most of its timeout. In the model that is up to 59% of those who began in 20 s.
- Eight tenants that overloaded two cores together left a quarter of them idle, in one run. We suspect their quotas.
- With dozens of tenants or rare functions overloading two cores, refusals take over a second and served invokes up to 2.7 s.
- In one run on a machine so busy that the peak was a quarter of the usual one, goodput was 53 to 90%, and served buyers waited up to 2.8 s.
- A tenant's stampede of dear starts on a machine with several workers was not worked on. The untried idea is idle priority for a tenant that fills a worker, in place of a quota.
