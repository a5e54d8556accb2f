# Every figure up to release 0.1.0

Each section names its commit and its machine, because figures differ between our virtual machines by up to a factor of two. A section that names neither is from
commit 280e490, on a 32-core Intel Xeon virtual machine that ran nothing else. Every run passed the checker, except some [in overload](#overload) and [in the region](#the-region).

## The sale

A checkout that loads an AWS SDK, an HTTP client and a validation library, and uses them in every invoke, rises evenly from no sandbox to its peak in ten seconds and
holds. Runs last a second on average. Other tenants on the same hosts send skewed traffic, first alone and then through the sale. Sandboxes are real, with all isolation on.
A *wait* runs from when the client was due to send, less the time that the handler was meant to sleep. So it includes the purchase's own 2 to 3 ms of CPU, and a failure counts as infinite.
[The lab](../crates/lab/README.md#the-sale) defines the rest, and [the journal](sale-bottlenecks.md) explains the results.

### Since the fixes for correctness

The plain and the hostile sale, in Python with `SnapStart` and `--stretch 0.4`, on 32-core AMD EPYC virtual machines. Times are in ms. Every run on a machine that ran nothing else is here.

| Machine | Commit | Sale | Buyers' p99 | Buyers who failed | Other tenants' p99 |
|---|---|---|---|---|---|
| A, Linux 6.18 | 7454c13 | Plain | 30, 15, 16 | 0 | 16, 7, 8 |
| | 22e6f11 | Plain | 24, 14, 16 | 0 | 16, 8, 11 |
| | 7454c13 | `hostile` | 43, 25, 71 | 0 | 21, 29, 10 |
| | 22e6f11, which had no CPU penalty | `hostile` | Infinite | **82%, 82%, 80%** | 100, 154, 134 |
| B, Linux 6.18, slower | With the penalty back, for every borrower as at 7454c13 | `hostile` | Infinite, 1,673, 1,080 | **23%, 7.5%, 1.0%** | 78, 55, 32 |
| | With the penalty only for one that keeps starting processes, as now | `hostile` | 1,408, 2,074, 1,447 | **0.8%, 12%, 5.5%** | 51, 34, 47 |
| C, Linux 7.3, without LTO | The same | `hostile` | 39 | 0 | 12 |
| D, alternately | 7454c13 | `hostile` | Infinite, 370, 37 | **4.4%,** 0, 0 | 56, 10, 319 |
| | 118bdd3, with a narrower penalty that was then undone | `hostile` | Infinite, 1,870, 1,500 | **16%, 7.7%, 6.1%** | 68, 38, 26 |
| E, alternately | 7454c13 | `hostile` | Infinite, 140, 314 | **14%,** 0, 0 | Not kept |
| | 42ab1d1 | `hostile` | 1,044, infinite, 1,564 | **0.5%, 28%, 7.5%** | Not kept |
| C, alternately, beside a few small tests | 7454c13 | Plain | 11, 18, 13 | 0 | 4, 6, 4 |
| | e8edde4 | Plain | 34, 21, 10 | 0 | 9, 7, 4 |
| | 7454c13 | `hostile` | 30, 24, 22 | 0 | 11, 10, 9 |
| | e8edde4 | `hostile` | 64, 195, 416 | 0 | 21, 21, 27 |
| C, alternately, without a pause, beside a few small tests | 7454c13 | Plain | 13, 15, 17 | 0 | 5, 5, 5 |
| | 239db38 | Plain | 18, 22, 29 | 0 | 7, 7, 8 |
| | 7454c13 | `hostile` | 17, 871, infinite | 0, 0, **64%** | 7, 11, 91 |
| | 239db38 | `hostile` | 829, 385, infinite | 0, 0, **67%** | 31, 21, 105 |

No other tenant's invoke failed in any of them. In the last pair both commits failed, for a reason that was not found. The hostile sale is worse than at 7454c13. It is not known which fix did that. On 8 cores of C, at a quarter of the size and beside builds and tests, 7454c13 failed 14%, 0, 2.8% and 1.6% of its buyers,
6816c4d 27%, 2.4% and 0.04%, and 12fc09c, where [starved inits keep their permits](bugs/starved_inits_keep_a_worker_overloaded.md), none in three runs. e8edde4 has not run on the slower machines. One suspect is
[init's copying of a sandbox's sockets](bugs/watched_socket_stalls_worker.md), which adds about 150 µs to a warm invoke. All the figures below are older than these fixes.

### The latest runs

These are of 13e24a1, on 32-core AMD EPYC virtual machines that ran nothing else, with LTO on Linux 7.3 and without on 6.18. Each case ran three times, and every run is here. The checker passed in all of them.
Times are in ms. The cluster's files were in memory, because [the idle checkouts' code](standby-templates.md#what-it-costs) takes over a minute to delete from these machines' disks. The next three sections are older.

```sh
TMPDIR=/dev/shm lanternfish-lab run onsale --checkout python --snapstart --stretch 0.4   # and --variant NAME, or --prime
```

| Python | Linux | Buyers' p99 over the ramp | Its target | Buyers who failed | Other tenants' warm p99, as a multiple of quiet | Its target |
|---|---|---|---|---|---|---|
| The plain sale | 7.3 | 8.5, 14, 10 | 25 | 0 | 1.1, 1.1, 1.1 | 1.5 |
| | 6.18 | **Infinite,** 18, 17 | 25 | **7.2%,** 0, 0 | **13, 1.8, 1.6** | 1.5 |
| With `--prime` | 7.3 | 7.7, 7.0, 4.4 | 10 | 0 | 0.9, 1.0, 1.0 | 1.5 |
| `hostile` | 7.3 | 22, **309,** 17 | 100 | 0 | 2.1, 2.0, 2.2 | 3 |
| | 6.18 | 32, 33, 28 | 100 | 0 | **3.5,** 2.0, 2.7 | 3 |
| Without `SnapStart` | 7.3 | Infinite | | 56%, 61%, 50% | 1.4, 1.4, 1.2 | 2 |
| | 6.18 | Infinite | | 69%, 64%, 64% | 1.7, 1.4, 1.7 | 2 |
| `full-hosts` | 7.3 | 18, 22, 11 | 100 | 0 | 1.5, 1.4, 1.2 | |
| `alias-move`, the five seconds of the move | 6.18 | **1,794, 596, 495** | 100 | 0 | 222, 31, 24 | |
| `step`, of those served | 6.18 | **1,563, 1,842, 1,069** | 1,000 | **2.7%, 8.4%, 0.01%** | 4.7, 5.8, 2.6 | |

**The plain sale that failed was its machine's first,** while the host was busy. Its slowest buyers were in the handler, so [the CPU penalty](kernel-locks.md#why-that-rule-was-replaced) is the likely cause.
So 68a3685 doubled the least CPU that a penalty leaves. On another new machine with Linux 6.18, whose host was less busy, the first plain sale then had a p99 of **311** and no failure, with other tenants at 7 times quiet.
Three `hostile` sales after it had 21, **408** and 24, with no failure, and other tenants at 2.7, **6.9** and 2.7 times quiet.

No other tenant's invoke failed in these, or in three runs of `overload`'s `real_worker_http2` and `real_worker_http1` on Linux 7.3. No warm sandbox was lost on full hosts.
With `worker-freezes` and `--retry-on-host-loss` on Linux 6.18, no buyer failed, and the last second run began after 215, 232 and 190 ms, against a target of 250.

| `lanternfish-lab run cold --scale 0.2`, on Linux 7.3 | Target | Python | Node |
|---|---|---|---|
| The first invoke with `SnapStart` and no sandbox, p50 | 25 | 12, 11, 11 | 17, 14, 13 |
| The same with `--prime` | 12 | 9.3, 7.7, 8.2 | 9.3, 7.7, 8.1 |
| A small function's second sandbox, p99 | 25 | 22, 21, 19 | |

These ran on Linux 6.18 at f95eff1, which had an earlier CPU quota, with the files on disk. They alternated with 7415300, whose lab has no idle checkouts.

| Buyers' p99 over the ramp | Target | 7415300 | f95eff1 |
|---|---|---|---|
| The plain sale | 25 | 90, 23, 28 | 14, 18, 18 |
| `url` | 100 | 39, 45, 48 | 35, 61, 43 |
| `two-sales` | 100 | 1,192 (1.8% failed), 337, 470 | **Infinite (4.4% failed), 370, 527** |
| `full-hosts`; no warm sandbox was lost | 100 | | 31, 22, 38 |
| `hostile`; no buyer failed | 100 | | **404, 253, 765** |

### A tenth of it, on one machine

2,000 concurrent runs on ten workers, on a quiet 32-core AMD EPYC virtual machine, at commit acf990c. Each case ran three times, alternately with 95a3f4f, which has no `SnapStart`. Times are in ms.

```sh
lanternfish-lab run onsale --checkout python --snapstart --stretch 0.4
```

| | Target | Python | Node |
|---|---|---|---|
| **Buyers' p99 over the ramp** | 100; the aim is 10 | **37, 19, 26** | **32, 34, 37** |
| Their median | | 6.2, 5.3, 5.5 | 7.4, 7.9, 7.5 |
| Buyers who failed | 0.01% | 0 | 0 |
| The ramp's buyers who failed at 95a3f4f | | 94%, 79%, 78% | 39%, 36%, 40% |
| Other tenants' warm p99, quiet | | 5.4, 4.4, 5.1 | 4.5, 5.3, 4.3 |
| During the sale: **a miss** | Quiet + 1 | 27, 9.9, 13 | 14, 16, 20 |
| During the sale at 95a3f4f | | 1,130, 1,770, 1,540 | 524, 492, 464 |
| Their share of cold starts, quiet and during the sale | No rise | 0.8–1.1%; 0.3% | 0.7–1.2%; 0.2–0.3% |

Sandboxes have been given more CPU weight since that commit. In one pair of runs, the buyers' p99 was 21 ms with it and 19 without, and other tenants' 7.4 in both.
None of the other tenants' invokes failed. Their slowest spend most of their wait between the worker and the handler, where a frozen sandbox is thawed and waits for a core.

**Without `SnapStart`** the Python ramp needs more CPU than the machine has. Then 66 to 68% of buyers are refused, within 10 to 17 ms at p99. Starts that finish use at least 66% of the CPU that others
leave, against a target of 70%. No other tenant fails, but their p99 is 17 to 20 ms, against a target of twice the quiet 5.

### Harder sales

The same machine, commit and Python checkout, with `--variant`. Other tenants' quiet p99 was 4.5 to 6.5 ms, and 9 to 14 on full hosts. **It stayed within the target of twice that only on full hosts
and in the half-size step, and not in every run.**

| Variant | Target for buyers' p99 | Buyers' p99 | Buyers who failed | Other tenants' p99 |
|---|---|---|---|---|
| `full-hosts --sales 3`, the first sale | 100 | 28, 26, 19 | 0 | |
| The second | 100 | **105**, 21, 28 | 0 | |
| The third | 100 | 42, 27, 30 | 0 | 29, 14, 26, in the worst sale |
| `slow-worker` | 100 | 35, 34, 36 | 0 | 25, 20, 22 |
| `url` | 100 | **424**, 53, 46 | 0 | 126, 31, 22 |
| `two-sales` | 100 | **980**, 28, 57 | **0.05%**, 0, 0 | 49, 17, 29 |
| `alias-move`, the five seconds of the move | 100 | **1,740, 492, 268** | **0.04%**, 0, 0 | 47, 26, 45 |
| Those of the rollback | 100 | **141, 103**, 10 | | |
| `step`, of those served | 1,000 | **1,330, 1,750, 1,440** | **0.4%, 6.4%, 1.2%** | 19, 25, 24 |
| `step --scale 0.05` | 500 | **621, 663, 665** | 0 | 7.6, 12, 11 |
| `hostile` | 100 | **Infinite** | **96%, 92%, 93%** | **1,120, 673, 920** |

In the first run of each case the machine's host was busy: the cores waited for it three to eight times as long as in the others. On full hosts, 20, 0 and 2 of twenty functions that had been called in the last
minute lost their sandbox, against a target of none. Moving the alias took 3 s, and rolling it back under 25 ms.

**The hostile case is not solved.** When we repeated it on such a machine, which ran Linux 6.18, starts and thaws were [waiting for the kernel's cgroup lock](sale-bottlenecks.md#a-hostile-tenant).
On 32 cores with Linux 7.3 no buyer failed, but their p99 was 1.2 and 1.6 s. On 8-core machines, at a fifth of the size and with an earlier form of CPU priority, it was 33 to 95 ms.

**A worker is lost at the peak,** with `--retry-on-host-loss`. No buyer failed. The last second run began 222 ms after the worker was killed, and 372 and 306 ms after it froze, against a target of 250.

### Single starts

`lanternfish-lab run cold --scale 0.2` and `run starts --scale 0.4`, three times each on a machine of the same kind, at commit c216af1. Times are in ms.

| The real checkouts | Target | Python | Node |
|---|---|---|---|
| The first invoke with `SnapStart` and no sandbox, p50 | 25 | **61, 45, 50** | **53, 52, 57** |
| Its p99 | 100 | **102**, 58, 89 | 73, 70, 77 |
| The same after the worker lost its templates, p50 | As an ordinary start | 302, 331, 344 | 291, 360, 331 |
| An ordinary start beside it, p50 | | 446, 462, 463 | 389, 451, 454 |
| A clone's CPU until it is ready | 15 | 12, 13, 14 | **16.7, 15.2**, 14.7 |
| Its own memory then, MB | 6 | 1.6 to 1.7 | 1.4 to 1.5 |
| The CPU of its first invoke | | 13, 15, 17 | 20, 21, 20 |
| Its own memory after one invoke, and after a hundred, MB | | 8.2; 8.6 to 8.7 | 5.3; 11.8 |
| The CPU of a start without `SnapStart`, as a multiple of the bare interpreter's | 1.15 | **1.17**, 0.90, **1.20** | 1.03, **1.17**, 1.06 |

| A small function that no worker has seen, p50 | Target | Now | 95a3f4f, alternately |
|---|---|---|---|
| Python | 20 | 19.7, 16.9, 17.6 | 17.1, 17.6, 16.5 |
| Its second sandbox | 8 | **19, 20, 19** | 17, 17, 17 |
| Its third | 8 | **21, 19, 22** | 17, 16, 16 |
| Node | | 39, 37, 41 | 35, 31, 35 |
| Native | | 8.3, 7.6, 8.7 | 7.0, 7.2, 7.3 |

A first invoke pays for the clone and then for copying its pages, and no working set is known yet. A small function's clone [takes 7.4 ms](templates.md#when-to-fork), but its first few sandboxes go
to different workers, and a worker built a template only for its own second one. The second sandbox's p99 had risen from about 22 ms to 63–72.
Both have [since been changed](priming.md).

### A whole partition, on 67 machines

Fifty workers of 8 cores hold 300 hosts and 120,000 real sandboxes. There are also eight front-ends of 6 cores, and two placement machines, three stores and four load generators of 8.
All are AMD EPYC virtual machines with Linux 7.3, except that the spare placement machine has 6.18. Other tenants send 100,000 invokes a second to 4,000 functions, and 100 idle tenants have the same
checkout and limit. The machines are joined by software tunnels. A ping between them takes 2 to 3 ms at the median, and at p99 4 to 5 ms when idle and 7 to 18 ms under load.

```sh
lanternfish-lab run onsale --checkout python --snapstart --scale 1 --variant busy-partition --stretch 0.6 \
    --sales 3 --then node,prime,retry-on-host-loss --threads 5 --generators 3 --cluster my-cluster/cluster.json --plot sale.svg
```

We ran that twice on the same machines, and replaced none: at cad929a, and then at 7b41b50 with [a change to batching that we did not keep](sale-bottlenecks.md#other-tenants-when-quiet).
The checker found no violation in either run's 23 million invokes. Waits are in milliseconds.

| Run | Sale, in order | Buyers' p99 in the ramp, target 100 | In the hold | Buyers who failed | Other tenants' p99: quiet, and in the sale | Most CPU lost to other guests: a worker, a front-end |
|---|---|---|---|---|---|---|
| First | Python | **103** | 110 | 0 | 45, 72 | 8%, 9% |
| | Python | **100.4** | 174 | 0 | 54, 113 | 14%, 22% |
| | Python | 81 | 83 | 0 | 62, 57 | 16%, 3% |
| | Node | **200** | 107 | 0 | 57, 107 | 20%, 27% |
| | Python, primed | **100.2** | 131 | 0 | 55, 79 | 17%, 11% |
| | Python, with a power loss | 658 | 1,273 | 0 | 58, 487 | 17%, 5% |
| Second | Python | **243** | 248 | 0 | 68, 94 | 25%, 8% |
| | Python | **329** | 254 | 0 | 51, 108 | 33%, 8% |
| | Python | 84 | 75 | 0 | 49, 51 | 34%, 12% |
| | Node | **144** | 297 | 0 | 73, 104 | 31%, 6% |
| | Python, primed | **221** | 118 | 0 | 62, 81 | 37%, 12% |
| | Python, with a power loss | 1,220 | Infinite | **12.6%** | 49, 1,418 | 33%, 12% |

![Concurrency and added wait through the first sale](sale.svg)

**Two of the ten sales without a fault meet the target.** In all ten no buyer and no other tenant's invoke failed, and the buyers' median was 25 to 40 ms. No partition was handed over.

- **The tail is set by the slowest workers, and by the owner,** whose one thread is about two thirds busy. In the second run the CPU quota also held back the sale itself on some workers.
  [The journal](sale-bottlenecks.md#a-whole-partition) has the evidence.
- **One of the two power losses misses its target** of 0.01% failed. A worker's and the owner's machines lose power at the peak, and the checkout has `retry-on-host-loss`. In the second run the only
  placement machine that was left then lost 37% of its CPU to other guests, fell behind, and refused invokes, 0.6% of other tenants' among them. Each time, about 640 of other tenants' invokes failed with the worker.

## The warm path

`lanternfish-lab run warm`, on a quiet 32-core AMD EPYC virtual machine, three times alternately with 95a3f4f. It is an echo of about 100 bytes over HTTP/1.1, in real sandboxes, with
signatures checked and every answer verified. The cluster (two front-ends of two threads, four workers) and each peer are confined
to the same 8 cores; the load comes from others. *Serial* is one client and *peak* is 256. CPU is all of it: kernel, sandboxes and engines.

| | Target | 0460625 | 95a3f4f |
|---|---|---|---|
| Python, serial p50, µs | | 478, 473, 562 | 403, 434, 525 |
| as a multiple of nginx's proxy hop | 2 | **2.7, 2.7, 2.9** | 2.5, 2.0, 2.7 |
| Python, CPU at peak, µs | | 181, 173, 231 | 148, 183, 199 |
| as a multiple of nginx's | 2 | **3.6, 3.4, 3.5** | 3.1, 3.0, 3.2 |
| Node's CPU, as a multiple of Python's | 1.3 | **1.37, 1.65, 1.66** | 2.03, 1.63, 1.71 |
| Native CPU, by the Runtime API, likewise | 1.3 | **1.34, 1.50, 1.45** | 1.60, 1.54, 1.52 |
| Peak, thousands a second: Python; Node; native (medians) | | 40; 27; 30 | 37; 23; 23 |
| Small invokes' p99 beside 16 clients that echo 6 MB, ms | 10 | **14, 17, 22** | 48, 15, 116 |
| The same beside 4 such clients, which leave cores idle | | 8.5, 8.3, 8.4 | |

**Every target is missed.** A serial invoke wakes a sleeping process eight times where nginx does it four times, and that is nearly all of the wait.
Of Python's 181 µs, the front-end takes 59, the worker 52, the sandbox 51 and placement 11.
A later change batches the worker's replies, which took 18% off that CPU when it was switched on and off within one run. It has not been
measured on a quiet machine; on a busy one, Python then took 335, 291 and 302 µs, against 284, 306 and 271 at 95a3f4f.
[journal/warm-path.md](warm-path.md) has what was tried.

The baseline and the other peers took turns with 8bef1fb on the EPYC, with `--stretch 0.3`. So short a run
[counts cold starts](warm-path.md#why-node-seemed-dearer-than-at-the-baseline) in its peak, and **its CPU can't be compared with the table above.**
No peer checks a signature or gives a request a process of its own. The lab measures the last two if it finds them on the `PATH`.

| Medians of three runs; the last two, one run | Serial p50, µs | Serial p99, µs | Peak a second | CPU at peak, µs |
|---|---|---|---|---|
| Python at 8bef1fb | 510 | 1,268 | 29,000 | 219 |
| Python at the baseline | 518 | 1,129 | 24,600 | 267 |
| nginx proxying to nginx | 198 | 584 | 106,500 | 57 |
| workerd, one process | 258 | 403 | 14,300 | 72 |
| functions-framework for Python | 745 | 1,785 | 1,250 | 1,106 |

**Large payloads.** The 16 clients saturate the 8 cores, with 81 to 92 echoes a second. Small invokes on the same links then take 2 to 4 ms at
the median, and their tail is mostly waiting for a core; alone, p99 is 1.6 to 2.2 ms. On a machine whose other cores were busy, p99 beside them was 48 and 51 ms. No front-end grew past 183 MB, nor any
worker past 169 MB. [security.md](../docs/overload.md#floods-and-slow-clients) has the bounds.

**Idle.** The whole cluster uses 40% of one core, most of it in the heartbeats and probes of etcd and NATS. Workers
and placement together use 1.8% for each host when a worker has one host; the whole region of 3,000 simulated hosts
idles on 0.7 of a core. An idle Python sandbox is frozen, and holds 2.3 MB, the kernel's share included.

## Failures

On one machine, with the scenarios' defaults. [The journal](failover.md) explains the design.

**A partition loses its owner.** `lanternfish-lab run failover`: 300 hosts, 125,000 simulated sandboxes, 31,000 live leases
and 60,000 invokes a second. The *gap* lasts from the fault until a later invoke has begun to run.

| | Target | Two runs |
|---|---|---|
| Gap, owner killed, ms | 500 | 70, 63 |
| **Gap, worst of paused and cut off each way, ms** | 500 | **397, 416** |
| Gap, with etcd's leader lost too, ms | 2,000 | 536, 471 |
| Invokes failed; warm sandboxes lost | 0; 0 | 0; 0 in each |
| Takeovers for each fault; for starving every placement node | 1; 0 | 1; 0 in each |
| The longest wait: paused or cut off, ms | | 1,168, 1,019 |
| with etcd's leader, ms | | 831, 736 |
| starved, ms | | 840, 738 |
| Sandboxes started for the backlog: by the pause, with seats to spare | | 8,349, 8,581 |
| by the worst other fault | | 942, 869 |
| With a host silent too: gap, ms | 500 | 414, 404 |
| usable share of a pool of 20,000 | 99% | 99.33% in each; about 150 invokes got 503 |
| pools of one that are held up | 5% | 1.7%, 1.5% |

In a nearly full cell the backlog waits up to 750 ms more, so as not to evict others' warm sandboxes.

**A busy host goes bad.** `lanternfish-lab run stale-host`: 30 simulated hosts, at 330 invokes a second each.

| The worst of killed, paused and cut off three ways | Target | One run |
|---|---|---|
| From the fault to the host's last lease, ms | 150 | 85 |
| Invokes that failed though they may not have begun | 0, at most 33 | 1 |
| Invokes that were running there, and failed | | 87 |

Those clients heard within 3 ms if the worker was killed, and otherwise at their timeout. A host that was only slow, paused for
half a second or cut off from placement failed nothing. The slow one kept 1.3% of its share, and had its last lease after 3.3 s.
Three more runs, on a machine that was not idle, had last leases after 86, 91 and 102 ms.

**News can't get everywhere.** In one run of `lanternfish-lab run alias`, no invoke ran stale code after a change was
acknowledged. That took 9 ms when all was well, 15 ms with a front-end cut off from etcd, and 2.4 s with a deposed owner still serving.

**Chaos.** `lanternfish-lab run chaos`, four fresh seeds side by side on a busy machine: 99,766 invokes, 94 faults, 16 takeovers and no violation.
The load exceeds its limits on purpose, and 20 to 26% of a run's invokes succeeded. Two of those seeds on a quiet machine had 44 and 40%, beside
49 and 39% on earlier code. Every limit was usable again within 9 s of the last fault. Chaos once [found false 429s](checker.md#what-chaos-found), in 2 seeds of 21.

## Overload

One tenant offers five times a node's peak for 5 s, beside 49 quiet ones ([the scenario](../crates/lab/README.md#overload), [the design](../docs/overload.md)).
The front-end has half a core, and the owner or the worker a tenth, which the kernel gives it in bursts about 30 ms apart. Sandboxes are simulated.
These are three runs, alternately with 95a3f4f, on 16 cores of a 32-core AMD EPYC virtual machine whose other cores were busy.

```sh
lanternfish-lab run overload --stretch 0.5 --cases frontend_http2,frontend_http1,owner_http2,worker_http2
```

| Case | Build | Goodput, % of peak | Others' p99, ms | Others' failures | Late answers | Back to normal, s |
|---|---|---|---|---|---|---|
| The target | | over 80 | under 100 | 0 | 0 | within 2 |
| Front-end, HTTP/2 | Now | 80, 85, 49 | 72, 66, 158 | 0, 0, 0 | 0, 0, 0 | 1.1, 0.9, 1.1 |
| | 95a3f4f | 34, 23, 27 | 326, 517, 532 | 0, 0, 14 | 268,000, 424,000, 347,000 | 9, 9, 9 |
| Front-end, HTTP/1.1 | Now | 73, 64, 63 | 687, 837, 601 | 0, 0, 0 | 0, 0, 0 | 0.5, 0.4, 0.4 |
| | 95a3f4f | 26, 24, 28 | Over 1% failed | 599, 1,132, 966 | 0, 0, 0 | 0.6, 3.3, 0.4 |
| Owner, HTTP/2 | Now | 96, 75, 130 | 369, 446, 151 | 0, 0, 0 | 0, 986, 0 | 1.4, 1.5, 1.8 |
| | 95a3f4f | 23, 23, 18 | Over 1% failed | 7,434, 4,581, 6,385 | 14,900, 0, 0 | 3.9, 1.0, 1.2 |
| Worker, HTTP/2 | Now | 77, 84, 94 | 192, 149, 138 | 0, 0, 0 | 0, 0, 0 | 0.7, 0.2, 0.1 |
| | 95a3f4f | 55, 123, 79 | 1,127; twice over 1% failed | 3, 136, 190 | 0, 0, 0 | 1.0, 0.1, 0.9 |

Only the third of our runs read full sockets sooner, which is meant to prevent the second's late answers. The closed-loop peaks in these runs were
lower than 95a3f4f's in 11 of 12 pairs, by about a fifth at the owner and the worker and by about a tenth at the front-end. We have not found which change costs that.

The other cases were run once, and not with 95a3f4f. In those with simulated sandboxes no other tenant failed, and all was back to normal within 1.4 s.

| Case | Goodput, % of peak | Others' p99, ms | The least served tenant, % of the mean | Late answers |
|---|---|---|---|---|
| `frontend_http2_many` | 53 | 352 | | 0 |
| `frontend_http1_new` | 59 | 1,317 | | 516 |
| `frontend_even_http2` | 79 | | 92 | 0 |
| `frontend_even_http1` | 62 | | 95 | 2,957 |
| `owner_http1` | 89 | 1,231 | | 0 |
| `owner_even_http2` | 162, of a peak that was measured too low | | 97 (36 in an earlier run) | 0 |
| `worker_http1` | 119 | 503 | | 0 |
| `worker_even_http2` | 74 | | 93 | 0 |
| `real_worker_http2`, `real_worker_http1` (2 cores, 10 s) | 43, 43 | 2,207 and 1,270 invokes failed | | 0 |
| `real_worker_even_http2` | 107 | | 2 | 0 |

Since those runs, the whole scenario has been run twice at its defaults on quiet 32-core machines, with Linux 6.18 (9a387c0) and 7.3. Neither run had a late answer or any other violation.
In the worst case of each, goodput was 43% and 45%, and other tenants' p99 was 756 and 1,044 ms. [A machine that is starved of CPU still has late answers](overload.md#after-a-connection-is-shed).

**Several targets are missed.**

- Over HTTP/1.1 the flood opens 4,000 connections at once, and a quiet tenant's new connection waits among them. After that first
  second, quiet tenants' p99 at the front-end was about 50 ms. The late answers were on connections that had not been read yet. [That has since been fixed](overload.md#late-answers), and these tables are from before.
- With real sandboxes, the flood's cold starts filled the one host, and the worker refused other tenants' starts for want of room.
  [Three later runs](bugs/large_flood_fails_neighbours.md) had no such failure.
- A busy machine slows each of its cores by up to half, and a flood keeps it busier than the closed loop that finds the peak, so goodput is uncertain by tens of percent.

## Events and disks

One run each, on one machine, which `disks`, `alias` and `rebalance` shared with other work.

| `lanternfish-lab run async`, simulated sandboxes | Target | Measured |
|---|---|---|
| Events lost or changed, while every role is killed, paused, cut off and wiped | 0 | 0; 0.03% ran twice |
| Accepted a second, for 4 s | 20,000 | 115,800 |
| Time to accept at 10,000 a second, p99 | 25 ms | 15 ms |
| The longest while a NATS node fails | 1,000 ms | 58 ms |
| Others' longest wait to start, beside a backlog of a million | 1,000 ms | 312 ms; 525 with no backlog |
| Synchronous p99 with no backlog, and the worst beside one | no slower | **2.7 and 3.5 ms: a miss** |

`lanternfish-lab run disks` brought etcd and NATS back in 26 ways with empty, old,
damaged and full disks. None of 329 confirmed functions and 426 events was lost, none of 23,216 invokes failed, and the slowest
repair took 1.9 s.

## The region

`lanternfish-lab run region`: 40,000 tenants, 10 partitions, 3,000 hosts and 1.2 million resident sandboxes, with runs
of 0.3 s on average, the trace's skew, and ten deploys a second. **Sandboxes are simulated** unless a row says otherwise.
Signatures are checked and every answer is verified. The baseline has no such
scenario. A figure that stands alone is from one run, so treat it as rough.

### On one machine

Commit c216af1 ran three times alternately with 95a3f4f on a quiet 32-core AMD EPYC virtual machine, with `lanternfish-lab run region --scale 0.1 --cases cell --stretch 0.15`.
Most of the first run's output was lost.

| One partition | Target | c216af1 | 95a3f4f |
|---|---|---|---|
| Lease p50 at about 100,000 a second, µs | | 400, 450 | 600, 600, 600 |
| Lease p99, µs | 500 | **1,300, 3,000, 1,700** | 1,600, 1,800, 1,500 |
| Added p99, ms | 1.5 | **6.7, 3.6** | 2.7, 3.4, 3.1 |
| Its closed-loop peak, invokes a second | | **179,000, 192,000** | 394,000, 346,000, 377,000 |

**The peak has halved, and we have not found which change did that.** In one run of 46361e1 at full scale, the whole region held 288,000 invokes a second with none failing, against a target of 500,000,
and an invoke's CPU grew by 26% from 32 hosts to 3,000, against 15%.

Two runs of `lanternfish-lab run region` at 9a387c0, on such a machine, had no violation. They held 319,000 and 260,000 invokes a second, with an added p99 of 3.6 and 68 ms, and 0.03% and 6.9% failed.
In the second the cores waited 448 s for their host's, against 32 s.

**The table below is from an earlier commit,** whose nodes still had a `batch_window_us`.

The load generator shares the machine. The first command holds 85% of the peak that it finds, unless it is given a `--rate`.

```sh
lanternfish-lab run region --cases region --set batch_window_us=3000 --batch-window-us 3000
lanternfish-lab run region --cases growth,cell --rate 100000 --stretch 0.5 --set frontend_threads=4 --threads 4
lanternfish-lab run region --cases sale,restarts --rate 200000
```

| | Target | Measured |
|---|---|---|
| Invokes a second for a minute, none failing, with `--rate 500000` | 500,000 | **498,000,** with no slack: added p50 / p99 21 / 488 ms |
| The peak of closed loops, and 85% of it | | 499,000; 425,000, with added p50 / p99 18 / 34 ms |
| CPU for each invoke, µs | | 42: front-end 27, worker 10, placement 4. The generator takes 11 more |
| One partition at 100,000 a second: lease p50 / p99 | p99 500 µs | 200 / **1,200 µs: a miss** |
| The same: added wait, p50 / p99 | p99 2 ms | 0.9 / **2.2 ms: a miss** |
| The most leases a second that one partition gave | | 381,000 |
| An invoke's CPU at 10,700 a second, from 32 hosts to 3,000 | +20% | **+48%: a miss,** 322 to 475 µs. At 8bef1fb on the EPYC, 411 to 465 |
| Placement's memory for each resident sandbox | 200 bytes | **209–228 in five runs: a miss,** counting three processes' fixed 30 MB each |
| A sale on top, at 200,000 a second: buyers' p99, two runs | 100 ms | **163** and 9.6 ms: one miss |
| Then a worker is killed, and 5 s later an owner | | 9,580 and 9,228 failed with the worker. None did with the owner; the longest wait was 1.1 s |
| A new front-end serves after | 2 s | 1.2 s |
| All workers are back, after reconnecting; restarting at once | | 0.5 s; 0.5 s |

The catalog of 40,000 tenants is another 108 MB on each node that mirrors it.

Moving a tenant with 20,000 runs, or half the hosts of its cell (`lanternfish-lab run rebalance`), failed no invoke and
added at most 24 ms; for a tenant at its limit, 486 ms.

### On many machines

Virtual machines joined by software tunnels with round trips of about 2 ms, some losing a third of their CPU to other
guests; at commit 067cc9e, with `--cases region --stretch 0.3 --rate N`. These rates were held, and are not peaks.

| Front-ends (8 cores) | Workers (4 cores) | Hosts | Invokes a second | Failed while held | Added p50 / p99, ms | CPU, µs: front-end, worker, placement |
|---|---|---|---|---|---|---|
| 1 | 2 | 150 | 62,400 | 0 | 12 / 103 | 33, 20, 6 |
| 2 | 3 | 300 | 125,100 | 0 | 25 / 92 | 35, 17, 4 |
| 4 | 6 | 600 | 249,900 | 0 | 50 / 252 | 40, 17, 4 |

Throughput grew in line with machines, but the wait did not stay flat. At 200,000 a second with a sale on top, cutting the
power of one worker machine failed the 13,143 invokes that were running on it; cutting the owner's then failed none, and
none waited over 0.8 s.

With **real** sandboxes (the native handler), at 400 to a host and 330 invokes a second for each host, on workers of 8 cores
with 4,000 sandboxes each. The load rises in four seconds, and is held for 30 (`--cases region --stretch 0.5`).

| Commit | Workers, hosts | Resident | Offered a second | Refused or failed | Added p50 / p99, ms |
|---|---|---|---|---|---|
| b38a51d, with eight turns | 6, 60 | 24,000 | 19,800 | 0 | 10 / 594 |
| 8bef1fb | 20, 200 | 77,804 | 66,000 | 0 | 43 / **1,903** |
| Now, with 4,400 sandboxes on a worker | 18, 198 | 79,051 | 65,300 | **4%,** for want of seats | 24 / infinite |

All passed the checker. The long tail and the refusals are probably the first seconds, in which popular functions take seats from others at
about 200 starts a second on each worker. At 0fc2a4d such a run refused 22%, because
[a full cell emptied itself](slow-starts.md#a-full-cell-emptied-itself).

### The whole region, on 59 machines

One run of 46361e1, with simulated sandboxes and no batching setting on any node: 20 front-ends of six serving threads and two link threads, 30 workers,
11 placement nodes, three stores and ten generators, 386 cores in all.

```sh
lanternfish-lab run region --cluster my-cluster/cluster.json --generators 9 --threads 4 \
    --rate 1020000 --batch-window-us 3000 --cases region,sale
```

**Only its counts of failures were kept.** The machines were released before the lab had printed its percentiles and the checker's verdict.

| | Target | Measured |
|---|---|---|
| 1,020,000 a second for a minute, after a ramp of four seconds | None shed | **565,651 of about 64 million were refused by owners: a miss.** One partition changed owner twice |
| Added p99, and a sale's p99 on top | 100 ms | Not known |
| At the sale's peak a worker machine, a front-end and an owner lose power, and reset their connections | | 22,736 invokes lost their worker, 36,922 their front-end, and 26 timed out. 152,452 were refused in the whole phase |
| The links' round trip under load, p50 / p99 | | At most 10 / 50 ms, in an earlier run with shared links. The idle network's is 2 ms |

[Three earlier runs](link-count.md#at-a-million-a-second) that day did worse, and one gave late answers. An older commit, with a fixed batch window, did better:
on 73 machines it [shed 0.04%](region.md#the-region-on-73-machines-again), with an added p99 of 495 ms.
