# Release 0.2.0 on many machines

**The problem.** This release had run on one machine only. There a sale is a tenth of its size, every link is the loopback, and the region has 32 cores for all its roles.

## The questions

Each needs more cores than one machine has, or machines that fail apart.

1. Does the sale of 20,000 runs with default settings wait under 100 ms at p99, with no failed buyer? Does it on machines that have never run one? A tenth of it takes about half of 32 cores, so we begin with 30 workers of eight.
2. When a worker's machine is lost at the peak, do only its own buyers fail? What happens with Node, and when a zone is cut off?
3. Does the region serve a million invokes a second, through a sale and the loss of an owner? What is a lease's p99 beside the network's own round trip?
4. Does that hold when each front-end has links to 1,000 worker processes?
5. Do more control nodes store more log lines?

## The machines

They were AMD EPYC virtual machines with 4 GiB for each core, Linux 7.3 (at least one had 6.18), cgroup v1 and a limit of 20,000 open files. Software tunnels joined them, and used their cores.
**Other guests took up to 68% of a machine's CPU,** and which machines they took it from changed within minutes. That is called *steal* below. So runs differ widely, and every run is listed.
The bucket was three Garage nodes. The lab had temporary changes, to write out each buyer's stages and to deploy the region's tenants 256 at a time. All this took 592 core-hours.

## The sale

There were three zones, with three stores of eight cores, and three placement machines, six front-ends and three generators of four. Each worker had a machine of eight cores.
No setting was changed unless a row says so. The cluster file gave each worker four hosts, or five when there were 30 workers. Other tenants sent 5,000 invokes a second.

```sh
lanternfish-lab run onsale --checkout python --scale 1 --sales 3 --then node --generators 2 --cluster my-cluster/cluster.json
```

| Run | Build | Workers | Python buyers' p99 in the ramp, ms | In the hold | Node's: ramp, hold | Failed buyers | Most steal on a worker | A ping under load: p50, p99 |
|---|---|---|---|---|---|---|---|---|
| 1 | 29da862d | 30 | 796, 1,479, 1,210 | 128, 288, 180 | 1,617, 1,582 | 71 of Node's | 50% | 2 to 7, 10 to 38 |
| 2 | The same, with `code_cache_mb = 20000` | 45 | 119 to 237, by the second | 94 to 261 | | 0 | 49% | 3 to 5, 21 to 56 |
| 3 | With 7eb92a6a and [a trial](#an-owner-that-loses-its-cpu), without link-time optimization | 45 | 144, 98, 132 | 140, 82, 90 | 316, 136 | 0 | 49% | 2 to 5, 11 to 33 |
| 4 | **4d999ea9, on new machines** | 45 | **70, 87, 107** | 56, 156, 91 | 134, 106 | 0 | 34% | 2, 4 to 7 |

Runs 1, 3 and 4 each had 2.1 million invokes, no violation and no failed bystander. Run 2 has no verdict, since the lab later stopped at a stale connection.

**Two of the last three Python sales meet the target, the machines' first among them. The third and Node's miss it.** Python's median was 19 to 21 ms.
The slowest buyers' time went mostly to the lease and the way to and from a front-end, one of which had 31%, and then 46%, of steal. Node's went to the handler.
Other tenants' p99 was 43 to 60 ms when quiet, and 56 to 131 in the sales. The ramps before two of the [faults](#faults) had a p99 of 49 and 61 ms among those served.

**Thirty workers were too few.** They were 70 to 95% busy at the end of the ramp, where the p99 of single seconds reached 315 to 787 ms. Forty-five were about half busy. We tried nothing between.

### The default checkout had no standby template

In run 1 no worker had the checkout's code when a sale opened, and its first buyers waited 3 s. A version without `SnapStart` got no standby template on a worker
whose code cache was half held, and the hundred idle checkouts held three quarters of every one. At a tenth of the size there are ten, so one machine never showed this.

| Option | Verdict |
|---|---|
| A larger cache | It shows the cause: in run 2 the first second's p99 fell from 2,754 ms to 119. It only moves the limit |
| Leave `SnapStart` versions' code out of that half | Not built. It would pass the lab, and fail beside fifty neighbours with default settings |
| **A version whose limit earns it more than two templates claims the disk as `SnapStart` does** | Chosen. All 45 workers then had the code. A tenant gains nothing that `SnapStart` did not already give it |

A version with the default limit of 1,000 still gets none on such a disk. We did not run with more large versions than a cache holds.

### An owner that loses its CPU

In run 2 the owner's machine had 60% of steal. The slowest buyers waited 50 to 180 ms for a lease, and it [handed nothing over](hand-overs.md), though a spare had none.
We infer that its thread still slept between most ticks, so that the stall meter took the stolen time for sleep.

We tried counting half of the machine's steal, from `/proc/stat`, as stalled time. **It showed no gain, and is not kept.** In run 3 the owner had little steal. In the first zone's run the one hand-over
came before the load, and went to a machine that had 59% two minutes later, when no spare passed its trial. That ramp's p99 was 380 to 600 ms by the second, with 64% of steal on a front-end too.

**Slow workers still get nearly a full share.** At 30 to 50% of steal a worker's event loop was mostly 2 to 4 ms late, against a median of 1, and one counts as slow only from about 7.
In run 3 the slowest buyers' time was mostly in the sandbox.

## Faults

These use `--variant outages`, in which clients check each front-end's `/ready` twice a second. Each fault came a second after the peak.

**A worker's machine lost power:** all of its programs were killed without closing their connections, and it then answered packets with resets. In the second run we checked that no sandbox was left.

| Build | Buyers who failed | The last was sent | Worst second's p99 afterwards, of those served | Violations |
|---|---|---|---|---|
| As in run 2 | 449 | At the fault | 285 ms | Not checked |
| 4d999ea9 | 453, of 420,000 | Within about 20 ms of it | 49 ms in the next five. The whole hold's p99 was 80 | 0 |

A forty-fifth of the runs is 444, and each failure was `Lanternfish.OutcomeUnknown` in the run whose messages were kept. So only that worker's buyers seem to have failed; the record does not name a failed invoke's worker.
The last was told 2 s after the fault in one run, and 6.6 s in the other.

**The owner's zone was cut off for 30 s,** from the clients too, with 15 workers, two front-ends and a store. The sale used half of its limit.

| Build | Buyers unanswered by its front-ends | Runs lost with its workers | Later 503s | The last was sent after | Median wait under 100 ms again after | Violations |
|---|---|---|---|---|---|---|
| As in run 3, with a hold of 36 s | 12,397 | 4,241 | 10,080 | 9.6 s | 13 s | 0 |
| 4d999ea9, with a hold of 16 s | 12,295 | 3,276 | 488 | 5.3 s | 8 s | 0 |

That is 3.3% and 3.8% of all buyers. Of those who came 2 s or more after the cut, 1.5% and 0.2% failed, against a target of 1%. In the first run a new owner granted within 0.8 s.

**Simulated sandboxes had hidden the cost.** The other zones must start 7,000 sandboxes at once, which is a step. Buyers waited about a second for those, and 2 to 3 s at p99, while holding their slots.
With the lost zone's charge, that most likely filled the limit.

## The region

29da862d ran on 86 machines with 522 cores: 30 front-ends with `frontend_threads = 3`, 12 placement nodes for ten partitions, 29 machines of workers, three stores and 12 generators.
Sandboxes were simulated, with 40,000 tenants, 3,000 hosts and 1.2 million resident. Garage ran on LMDB without syncing. Each column is one run.

```sh
lanternfish-lab run region --rate 1020000 --stretch 0.5 --cases region,sale --threads 4 --batch-window-us 3000 --generators 11 --cluster my-cluster/cluster.json
```

| 1,020,000 a second for 30 s | 60 worker processes | 1,000, without the sale |
|---|---|---|
| Served a second | 1,017,000 | **898,000** |
| Refused | **0.2%** | **10%** |
| Added wait, p50 and p99, ms | 110, 1,561 | 736, infinite |
| A lease's p99 | **Between 0.5 and 2.5 s** | Over 2.5 s |
| The links' round trip, p50 and p99, at most, ms | 25, 100 | 100, 2,500 |
| A ping from three front-ends under that load, p50 and p99, ms. When idle, 2 and 8 | 6 to 24, 26 to 87 | 18 to 45, 54 to 105 |
| A front-end's tunnel, as a share of a core | About 70% | About 90% |
| CPU for an invoke, µs: front-end, worker, placement | 48, 32, 20 | 66, 87, 29 |
| Violations | None in 70 million invokes | **6,611 late or missing answers** in 35 million. None was wrong |

**Both miss the target.** With 60 workers, 82% of all the run's warm leases took under 50 ms, and two starved owners handed over, one of them in the measured half minute. The tail is ten times the network's and more,
so the network alone does not explain it; owners had up to 29% of steal. With 1,000 the tunnels were full on front-ends and workers alike, so [the number of links](link-count.md) still limits the region on such a network.
All but two of the late answers were from one front-end, whose [link thread was full](full-link-thread.md).

A sale on top of the first had a p99 of 709 ms. At its peak a machine with two workers lost power, and 13,359 invokes failed with it. Five seconds later the sale's owner did.
A successor granted within about 0.5 s, but it was one of the two starved nodes, and the other replaced it 3.4 s later. 136,736 invokes were refused, and **13% of the buyers at the peak failed.**

## Logs

`logs --scale 0.025 --stretch 0.25` printed for 1,000 functions from one machine, with each control node on its own. Garage synced its writes. The scenario reads a machine's folder,
so we gave the lab one with the credentials of workers and of a control node.

| Control nodes | Offered, lines a second | Stored | Dropped | The longest until a line could be read |
|---|---|---|---|---|
| Two of two cores | 1,000,000 | 908,000 | None | 4.0 s |
| One of four cores | 2,000,000 | 1,295,000 | 0.3%, and eight of the ten lines sought in the busiest log, which had notices of drops | 5.1 s |
| Three of four cores | 2,000,000 | 1,648,000 | None | 1.9 s |

So more nodes store more, but we did not find where that ends: the rate counts the time to confirm the last lines, and three took all that was offered.
Two runs at 2,000,000, with two and with six nodes of two cores, ended without figures because a line that the lab sought was missing. We did not look for notices there. For the last two rows the lab counted them instead of stopping.

## Setting up

- **Sixty-four uploads of 22 MB at once were too many for Garage,** while 30 workers fetched the earlier ones. Deploys got 503 after 18 s, and our first try never reached its sale. The lab now uploads ten at a time.
- **Three control nodes made about 38 tenants a second, each with a function,** with one store at 61% of steal. Each takes eight uploads at once. With 18, other stores and 256 callers it was 215.
- In a rehearsal on five machines the checker reported two missing answers. They went on idle connections to a front-end that had lost power and come back. The lab's clients now connect anew then, as a load balancer does.
