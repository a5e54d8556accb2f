# What a sale's invokes and starts wait for

**The decision.** Event loops keep their ordinary priority. Real-time priority helped bystanders in one run, but [is not safe as a default](#why-real-time-priority-was-taken-out).
Cgroups made ahead and clones born in their cgroups were measured as upper bounds only, and not kept. **The primed step still misses its target.**

Figures are from `lanternfish-lab run onsale --checkout python --stretch 0.3`, with one worker, on two 32-core EPYC virtual machines with Linux 6.18 and cgroup v1. Times are in ms.
**Each is one run.** The first machine's host was quiet. The second's was not, and its rows give the generator's p99 lateness as a sign of that; it was 0.2 on the first.

## Bystanders wait for a core, while 22 are idle

In the plain sale the slowest bystanders spent 1.4 ms in the lease, 3.0 in the network and 3.9 in the runtime, against 0.6, 0.2 and 1.2 when quiet. We expected the kernel's locks to be the cause.
But a profile of context switches showed the event loops *preempted* 2,900 times in 2 s, for 0.4 s in all. And their median wait rose with the rate of invokes, from 1.4 to 3.0, even with no starts.
Probably the kernel takes a halted virtual core for a preempted one, and so wakes a sandbox on the core of the loop that woke it.

| Machine | The loops | Late | Buyers' p50, p99 | Bystanders' p99: quiet, in the sale | Their slowest: lease, network, runtime |
|---|---|---|---|---|---|
| First | As they were | 0.2 | 5.3, 15 | 4.1, 8.2 | 1.4, 3.0, 3.9 |
| Second | As they were | 0.8 | 6.9, 21 | 4.4, 14.6 | 2.7, 4.9, 7.3 |
| | Real-time, the worker's only | 0.9 | 6.8, 33 | 4.5, 20.4 | 5.5, 5.4, 13.5 |
| | The same, and all nine on six cores that sandboxes don't have | 0.4 | 5.3, 17 | 4.4, 9.5 | 3.3, 3.4, 3.2 |
| | Real-time, all nine | 0.2 | 4.6, 16 | 4.3, 6.6 | 0.4, 0.8, 5.1 |

The last row is best compared with the first, whose host was as quiet: the ratio fell from 2.0 to 1.53. The priority of all but the worker's loop was set from outside in that run.
What is left is a bystander's own sandbox waiting for a core.

Beside the hostile tenant, the buyers' p99 in the ramp and the hold was 82 and 36 on the first machine, and the bystanders' 43. On the second it was 40, 55 and 26 with the worker's loop
at real-time priority, and 59, 70 and 28 with all. So the wait moved from the loops to the handlers, and buyers gained nothing that one run can show.
In `warm` the worker's priority made no difference: a serial p50 of 583 µs against 591, and 641 µs of CPU against 627.

## Why real-time priority was taken out

In a2ee11ec a loop had it while under 70% busy, judged every 250 ms, with four cores for each of the machine's workers. No child inherited it, but:

- **The flag that prevents inheritance resets more.** A thread started by a real-time one was measured to have a time slice of 2.8 ms and a nice value of 0, where it had had 0.1 ms and 5. A loop starts its pool's threads, and they start processes.
- **[Busy polling](lease-latency.md) yields to the thread that it has just woken,** and a real-time thread yields to no ordinary one. A loop that polled for under 70% of the time would keep the priority, and hold up the thread whose answer it awaits, until the kernel moved that one.
- **Clients decide how busy a loop is.** A flood would have the priority for up to half a second, and bursts of 170 ms in every 250 for ever. No quota or weight holds a real-time thread back, and the stores may be on the same cores.
- **The rule counted workers, not loops,** so several loops could take all of four cores.

The last three are from reading. Another attempt needs no polling at that priority, a bound that the kernel enforces, as with `SCHED_DEADLINE`, and more than one run.

## A step is limited by the cgroup mutex

On the first machine a primed step had a p99 of 588 and 611. It made 770 clones a second, with 20 cores busy.

| Resource | For each start | Starts a second that it allows |
|---|---|---|
| CPU, on the 27 cores that the platform leaves | 19: page faults 6.7, the template's fork 2.9, `unshare` 1.0, moves 0.8, `mkdir` 0.7, init's filter 0.5 | 1,400 |
| Eight forkers | 3.8 | 2,100 |
| The cgroup mutex, which cgroup v1 takes twelve times | About 1, estimated from the CPU that was not spent spinning | 1,000 |

A p99 of 300 needs about 1,150. These steps lasted 2 s, on the second machine, and without the idle checkouts:

| Option | Late | p99 | Verdict |
|---|---|---|---|
| As it is, with two threads that make cgroups | 1.2 | 918 | |
| Six such threads, as in all rows below | 1.2 | 1,100 | They only queue for the mutex |
| Twice the start permits | 1.4 | 1,340 | The same |
| 1,500 cgroups made with the template | 0.3 | 467 | A step's queue forms at once, so only a stock of the step's own size helps. Every standby template would need one, and each cgroup's removal holds the mutex for about 10 ms |
| Clones never moved, which bounds what being born in place could gain | 0.3 | 445 | The real thing needs `ptrace` and a new security boundary |
| One CPU cgroup for all of a template's clones | | None | The prototype was broken, and most buyers failed |

Against the quiet 590, each of the two winners gains at most a quarter, and neither reaches 300. Namespaces were [made ahead later](starts-made-ahead.md). Here all waits for the network's lock came to 1.4 ms of a start's 25.
Cgroup v2 takes the mutex three times and not twelve, so it may have both gains already. We had no such machine of this size, and that is the next thing to measure.
