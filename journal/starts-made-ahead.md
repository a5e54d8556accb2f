# Cgroups and clones made ahead, and a throttled tenant's starts

**The decision.** A tenant that has a CPU quota gets one start permit for each core of it, and at least two. Nothing is made ahead but the one spare clone.
**The primed step still misses its target, and buyers still fail on [cores that stall](slow-cores.md).**

Figures are from `onsale --checkout python --stretch 0.3 --seed 1` with tracing, on a quiet 32-core virtual machine with Linux 6.18 and cgroup v1. Times are in ms, and **each is one run.**
To save time there were no idle checkouts, runs lasted at most 4 s, and a step lasted 2.5 s.

## Where a clone's time goes

| Mean | Plain, primed | A primed step | Hostile, 36% stalled |
|---|---|---|---|
| Queueing for one of two threads, which makes its cgroups | 14 | 23 | 232 |
| Of that, the making | 2.1 | 1.9 | 9.2 |
| Forking init | 2.3 | 2.2 | 12 |
| Its namespaces and filter | 3.9 | 4.3 | 15 |
| Eight moves | 2.2 | 2.3 | 34 |
| Waiting for the template's fork | 2.5 | 1.4 | 11 |
| The whole start | 37 | 40 | 328 |

Namespaces are a tenth of a start, and are made side by side, so they were made ahead only as part of whole clones.

## A primed step

| Option | p99 | Verdict |
|---|---|---|
| As it is | 586, 738 | |
| Three threads of their own make cgroups | 623 | Each takes 3.4 ms, so no more are made. The wait moves to the other users of the mutex |
| The same, and one init at a time makes all its moves | 584 | Within the noise. The moves take 1.3 ms in series, which allows 770 starts a second |
| The three threads, and clones share their template's CPU cgroup | 534 | A small gain, which costs a clone its own cap on CPU and saves cgroup v2 no lock |
| 1,500 cgroups made with the template | 460 | The prototype ran out of open files, so the gain may be larger |
| The same, with the shared CPU cgroup and 48 permits | 448 | It ran out too |
| 256 whole clones made with the template: cgroups, namespaces and fork | 413 | The best |

**The roofline.** The step kept 21 cores busy at 770 starts a second, so all 32 would make about 1,200. A p99 of 300 needs [about 1,150](start-bottlenecks.md#a-step-is-limited-by-the-cgroup-mutex).
So only a stock gets there: by extrapolation about 400 clones, with 1,200 pids and over 1,000 open files. Nobody knows which standby version will step, so each would need one.
A stock can't be shared, since a cgroup can't change its parent, and a clone's namespaces must belong to its template's user namespace. Provisioned concurrency is that stock, for a tenant that asks.

## Beside the hostile tenant, with 36% of each core stalled

| Option | Clones in the ramp: the sale's, others' | Buyers who failed |
|---|---|---|
| As it was | 904, 433 | Not kept; [earlier](slow-cores.md) 23% and 26% |
| **A permit for each core of a quota,** as in all rows below | 1,102, 246 | **18%** |
| Six threads make cgroups | 1,083, 221 | Not kept |
| The same, and one init at a time makes its moves | 1,168, 273 | **17%** |
| Six threads, a third as many permits for the hog, and the shared CPU cgroup | 1,195, 165 | **16%** |

No bystander failed. **Our guess that the hog's starts were the cause was mostly wrong.** The worker makes 130 to 145 clones a second whoever gets them, and the sale wants 200.
One init's moves took 7.1 ms in series, which is that rate. Five of them write-lock the semaphore that forks and exits share, and probably each waits for a reader whose core is stalled. Cgroup v2 needs two such moves.

The rule was kept because it gives the hog about its share of the starts, as the quota does of the cores. It also replaced a report from each start. Its price is the hog's: 437 of its calls were accepted, against 681.

## Bystanders of a plain, primed sale

| Option | Buyers' p99 | Bystanders' p99: quiet, in the sale |
|---|---|---|
| As it is | 14 | 4.3, 9.6 |
| The shared CPU cgroup | 14 | 4.2, 9.4 |
| Starts have a time slice of 20 ms, so that any invoke may preempt them | 15 | 4.7, 11 |
| Starts run on 12 cores, and ready clones on the other 20 | 12 | 4.3, 7.2 |

So thousands of CPU cgroups are not the cause. Bursts of starts are part of it: even at 200 a second, a clone queues for 12 ms. Pinning was not kept, since it would leave a step 12 cores and runs 20.

## Built, but not settled

These prototypes were timed on a second machine, whose host took 80 to 350 s of CPU from each run. Most buyers failed with or without them, so the runs rank nothing.

- One thread makes every cgroup and every move, so that the mutex is never handed over. A real one must live in the template's pid namespace, or it could move a stranger.
- Six forks and exits for each clone in place of nine: a forker needs no outer `vfork`, and the network's thread stays.
- Only two moves that write-lock, to bound what cgroup v2 does.

Full sales followed there, on e58523a9 with paced prewarms, tracing and 20,000 open files. No bystander failed, and the worker logged no warning.

| Sale | Stolen, s | p99 in the ramp | Buyers who failed |
|---|---|---|---|
| With `SnapStart` | 34 | 112 | 0 |
| Primed | 37 | 93 | 0 |
| Hostile | 57 | | **16%.** The sale made 1,155 clones in its ramp, as under the imitated stalls |
| An alias move | 50 | 105 | **12%,** with 503 and 429, and 4,533 starts |

**That alias move may be a regression.** [An earlier one](release-figures.md) failed no buyer with 41 s stolen. Stolen time, [the new budget of files](open-files.md) and pacing were not tried apart. The budget has since been taken out.

The bystander that once failed in an alias move most likely met a worker with no open files: 3,995 clones of up to five each, under a limit of 20,000, before workers evicted for files. That is arithmetic, and was not reproduced.
