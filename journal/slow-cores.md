# A hostile sale on cores that stall

**The decision.** The [rule for CPU](cpu-quotas.md) stays, and the failure is a known issue. The only cure that worked gives the hostile tenant a third of its promised share.

**The problem.** [Two hostile sales](default-sale.md#before-the-release) failed 69% and 6.3% of their buyers while the host took the machine's CPU. Their errors were not kept.

## Reproducing it

The scheduler moves tasks away from a real-time spinner, which it can't do from a host's steal. So each core was stalled in a timer interrupt, for 4 to 7 ms at random moments, by a `timerfd` with some 30,000 epoll watches.
This imitates steal, so the two first failures may have had a further cause.

Each row is one run of `onsale --checkout python --variant hostile --stretch 0.3 --seed 1` at de9ff893 with tracing, on a quiet 32-core virtual machine. No bystander failed, and no run had a violation. Times are in ms.

| Stalled | Change | Cores in the ramp: the hog, the sale, idle | A clone's mean time | Buyers who failed | Their p99: ramp, hold |
|---|---|---|---|---|---|
| 0 | | 7, 7, 12 | 75 | 0 | 40, 45 |
| 22% | | 6, 9, 9 | 151 | 0 | 391, 565 |
| 36% | | 5, 7, 8 | 232 | **23%** | |
| 36% | | 5, 7, 8 | 235 | **26%** | |
| 36% | The quota's period is 100, not 20 | 5, 7, 8 | 219 | **24%** | |
| 36% | The hog spins in place of its fork bomb | 5, 9, 7 | 194 | **8.9%** | |
| 36% | Weights are squared, and no tenant is sure of a quarter of what is unused | 1.7, 11, 8 | 158 | 0 | 453, 669 |
| 36% | No hostile tenant | 0, 12, 9 | 112 | 0 | 67, 77 |

**Buyers are refused because clones are made too slowly.** The sale needs 200 a second and gets about 110, with some 25 under way and 8 cores idle. Once its queue is 2 s long, further buyers get 503, and those who are served wait up to about 2.3 s.

## Wrong guesses

- **That the controller throttles the sale.** It never gave the sale a quota, and the hog's stayed at its share.
- **That the rules had changed since 114a4a86.** The quarter of unused cores is no more than about the hog's share here, and pids were never short.
- **That the sale had lost its template.** Every start was a clone.
- **That the fork bomb is all of it.** Without it a third as many still failed. Few processes were seen waiting for the cgroup mutex, though only their first threads were sampled.

## What to try next

The hog had 20 clones under way for most of the ramp, nearly as many as the sale. A throttled tenant's starts take no permit from others, and its clones' inits are built outside its quota, so they compete for the same locks.
Limiting a throttled tenant's concurrent starts breaks no promise. [It helped, but is no cure](starts-made-ahead.md).

Cutting a hog below its share while a neighbour's clones queue would break one. A template can stall its own clones, so any tenant could then take another's share.

## A sale before its bytecode

With the checkout's bytecode held back until 3 s into the hostile sale, and no stalls, 20% of buyers failed with templates dropped at that moment, and 25% with [successors](bugs/late_bytecode_drops_templates.md) (one run each).
**So successors gained nothing there.** A version that awaits its bytecode has no standby template, and the first took 5 s to build beside fresh processes. Finishing that build was half a second slower than starting again.
Successors help only a version that already has a template. They also make it safe to give standby templates to such versions, which was not tried.

## Other targets that resist

These are single runs too.

| Sale | p99 | What bounds it |
|---|---|---|
| A step, with no setting | 709 | 637 of the slowest buyers' wait is the queue of starts, as [before](start-bottlenecks.md#a-step-is-limited-by-the-cgroup-mutex) |
| A booked step | 29 | 2,000 first invokes fall in about a second, and each waits 18 at the median, mostly in the handler. A version that has never run has no working set to prefetch |
| The same, primed | 16 | |
| A plain sale, primed | 12.4 | The slowest spend 4.7 in the handler, 4.6 in the runtime and 3.1 in the network |

**Fastify's sale is bound by CPU.** Its tenant used 17 to 25 cores in the ramp's second half, and often under 4 were idle. A fifth or so of the ramp's buyers are a clone's first, so the p99 can't be below a first invoke's 75 ms of CPU,
and on a full machine that takes several times as long. These runs were on a host that grew busier, so they show only that no option is a cure.

| Option | Stolen, s | Fastify's p99 |
|---|---|---|
| As it is | 44 | 613 |
| The working set is recorded after 400 ms, not 50, and may be 32 MB | 68 | 553 |
| At most eight prewarms at once | 89 | 694 |
| Prewarms get permits in proportion to the spares that are missing, and lead by 1.5 s | 121 | 585 |

The last option, with a lead of 1 s, gave Node's checkout 28 where others gave 36 to 47, and Python's 14.8 with no gain for bystanders. It had no run of the old rule beside it, so it was not kept. [Three pairs](first-invokes.md#sales) later made it the rule.

## Sales in a row, with 20,000 open files

A second sale [had stalled](release-figures.md) at about 3,820 sandboxes. These are single runs of 43a5edb2, whose workers evict for open files. No buyer or bystander failed.

| Sales | Each one's p99: ramp; hold |
|---|---|
| With `SnapStart`, and then primed | 18, 19; 14, 12 |
| Three with no setting | 14, 22, 24.5; 13, 11, 14 |
| Two at once, with 123 s stolen | 66; 75 |

**Two at once still ran out of files.** The worker logged over 2,400 starts and 7,600 readings of sandboxes that failed for that reason. It logged none in the other runs.
