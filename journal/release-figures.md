# The figures of release 0.2.0

**The problem.** The manual's figures came from a dozen builds, many from one run, and some from a busy machine. These runs replace what they could; [the manual](../docs/performance.md) keeps the rest.
The machine was a 32-core AMD EPYC virtual one that ran nothing else, a new one for each build, with its files in memory and 80 GiB touched beforehand.
*Stolen* is how long its cores waited for their host's. No run had a violation.

## Sales

29da862d, with `--stretch 0.3` on an undisturbed host: beside the hostile tenant 30, 43 and 33 ms with no failed buyer; Python with default settings 18.3; with `SnapStart` 16.
In `zone` it granted again within 659 ms, 0.07% of invokes failed, and limits were whole in 25 s.

The next are from a build just after 40e44be7, whose host was busy. There was time for two rounds, not three. Each cell has both.

| Sale | Buyers' p99 in the ramp, ms | In the hold | Other tenants' p99: quiet | In the sale | Cold starts | Stolen, s |
|---|---|---|---|---|---|---|
| Django | 15, 42 | 14, 15 | 4.7, 4.4 | 6.8, 24 | 1,037, 1,050 | 4, 19 |
| FastAPI | 23, 36 | 16, 13 | 4.6, 4.5 | 9.3, 19 | 1,035, 1,048 | 6, 8 |
| Ten workers | 20, 377 | 23, 436 | 13, 12 | 9.7, 33 | 2,042, 2,496 | 27, 43 |
| `SnapStart` | 19, 21 | 12, 15 | 4.1, 5.2 | 11, 13 | 2,066, 2,163 | 18, 15, with the next row |
| Then primed, on the same cluster | 52, 152 | **1,041, 1,249** | 4.7, 4.5 | 19, 15 | 1,752, 1,659 | |
| Two sales | 51, 67 | 36, 102 | 4.8, 5.8 | 20, 34 | 4,005, 3,965 | 10, 9 |
| An alias move, which took 7.4 s | 22, 22 | 26, 307 | 4.6, 4.5 | 13, 29 | 3,995, 4,072 | 18, 41 |

**The second sale on one cluster failed 0.038 and 0.025% of its buyers,** with 503 "no sandbox could be reached in time". So did 0.008% of other tenants' invokes in the first alias move. Nobody else failed.
Both times the two sales together stopped at about 3,820 starts, which looks like a limit and not like stolen time. We first guessed pids. By arithmetic it is the limit of 20,000 open files,
for which the worker evicted nothing until ffcd5241. These runs are from before that. Two primed sales at once were not run.

4456261c then ran the default sales at full length, in this order. They did not take turns with e917dc1. No other tenant failed.

| Sale | Buyers' p99: ramp; hold, ms | Buyers who failed | Other tenants' p99: quiet; sale | Stolen, s |
|---|---|---|---|---|
| Python | 15.3; 10.6 | 0 | 3.8; 7.9 | 0.6 |
| Node | 39.4; 16.4 | 0 | 3.9; 9.7 | 0.8 |
| Python | 16.3; 10.5 | 0 | 4.2; 8.5 | 0.7 |
| Node | 34.2; 22.6 | 0 | 3.9; 9.4 | 1.0 |
| Python | 1,384; infinite | **17.2%** | 4.3; 301 | 290 |
| Node | 50.3; 129 | 0 | 6.6; 53 | 121 |
| Primed, with `--stretch 0.3` | 16.9; 12.3 | 0 | 4.2; 11.7 | 34 |

Every failure was a 429 for the function's own limit, presumably because slowed runs held their slots for longer. A whole run uses only about 350 s of CPU.
So a sale can fail buyers on [stalled cores](slow-cores.md) with no hostile tenant too.

That build's one run of `overload` is in the manual: other tenants' p99 in `frontend_http1` was 196 ms, now that new connections take turns.
`logs` with a million lines, and `upgrade`, did not end within the 110 and 100 s that we had left for them, and gave no figures. The manual's rows for those, and for schedules, queues,
idle functions, a machine's first sale and `SnapStart`'s step, are from earlier builds of this release.

## Against e917dc1

These builds took turns, each with its own lab. Under 0.3 s were stolen from each run. The older one has no `leases`, `zone`, `upgrade`, `logs`, `history` or `ticks`, and its sale is in [default-sale](default-sale.md).

| | e917dc1 | 29da862d |
|---|---|---|
| `warm`: CPU, µs, with nginx's in brackets | 252 (53), 314 (54), 392 (50) | 166 (52), 186 (54), 200 (52) |
| Serial p50, µs | 558 (181), 552 (204), 661 (185) | 447 (184), 584 (181), 651 (196) |
| Peak, a second | 30,400, 25,500, 20,000 | 42,800, 38,800, 36,200 |
| `overload`'s `frontend_http2`: goodput a second, and as a share of the peak | 19,100 (65%), 18,000 (91%) | 27,300 (80%), 26,500 (68%) |
| `frontend_http2_many` | 16,600 (74%), 15,900 (67%) | 19,200 (53%), 26,400 (70%) |
| `frontend_http1` | 9,900 (57%), 11,800 (77%) | 10,300 (59%), 11,000 (54%) |
| Other tenants' p99 in those three, ms. None failed | 101, 82; 96, 148; 559, 489 | 85, 71; 87, 69; 594, 668 |

We had thought that overload [had got worse](http2.md#measured). **With HTTP/2 it serves 16 to 66% more in each pair, and other tenants wait less. As a share of the peak, the worse run is lower in all three cases.**
The flood is five times each build's own peak, so the newer one gets a larger flood, and that peak varies by up to half between runs. The long waits with HTTP/1.1 were [a fault of both](overload.md#a-quiet-tenants-new-connection).

Both builds got dearer from one `warm` run to the next while nginx did not. We don't know why.

## The region

`region --stretch 0.1` holds 85% of its closed loops' peak. Each row is one run, and the last was on another machine.

| | Peak | Held, a second | Failed | Lease p99 | CPU, µs: front-end, placement, worker, generator | Stolen, s |
|---|---|---|---|---|---|---|
| Three placement nodes | 427,000 | 346,000 | 1.1% | 2.5 s | 34, 8.5, 16, 13 | 12 |
| The same with 1,000 worker processes | 75,000 | 64,000 | 0 | 2.5 s | 64, 72, 242, 17 | 16 |
| **Five placement nodes** | 511,000 | 433,000 | 0 | 50 ms | 26, 9.5, 14, 12 | 183 |

The first row's refusals came from the lab's layout: 346,000 a second at 8.5 µs fill three nodes' threads. The lab now has five. That changes no product code.
With 1,000 processes the median invoke waited 612 ms. Most of the machine went to those processes, so that row says little about 1,000 machines.

## The rooflines of what still misses

| Target | Roofline | Where we are | Designs tried |
|---|---|---|---|
| A million invokes a second on one machine | 32 cores give 32 µs an invoke, and the generator takes 12. Prototypes without admission or budgets suggested 16 for the three roles | 50 µs for those roles, so at most 520,000 | [Slabs and link threads](owner-threads.md), [our own HTTP/2](http2.md), [coalescing](coalescing.md), more placement nodes |
| A lease in 0.5 ms through front-ends | The owner answers in 0.3 ms. The rest is the kernel's run queue, since 128 front-end threads share 32 cores | 3 to 5 ms. The generator's own timers are 1.3 to 1.6 ms late | [A lock, a deciding thread, cores kept for the owner](owner-threads.md#why-a-lease-through-front-ends-is-slower-than-bare) |
| 600,000 leases a second | A grant and a release take 1.6 µs, so about 630,000 on one thread | 573,000 to 661,000 | [The core's steps](owner-threads.md#the-steps-of-the-core) |
| A warm invoke in 2.5 hops of CPU, and 2.3 of time | Eight wake-ups against nginx's four make 2 | 3.2 to 3.8, and 2.4 to 3.3 | [The mailbox, run queues, the cork, open cgroup files](mailbox.md) |
| Goodput of 80% at five times the peak | Refusing a parsed request costs half an invoke, so at most a tenth of the excess may be parsed | 53 to 80% | [Refusing, then backpressure](overload.md) |

## Figures that left the manual

These were not measured again. † is from before this release.

| | Command | Target | Measured |
|---|---|---|---|
| The full sale of 20,000 with `SnapStart`, on 67 machines † | `--scale 1 --variant busy-partition --cluster FILE` | 100 | **81 to 329,** in ten sales with no failed buyer. With a power loss, none failed in one sale and **13%** in another |
| A small function that no worker has seen: native, Python, Node † | `cold --scale 0.2` | 10, 25, 50 | 8, 18, 39 |
| A checkout's first invoke with `SnapStart`: Python, Node † | The same | 25 | 11 to 12, 13 to 17 |
| A deploy with only its direct dependencies pinned, within ten minutes of installing them, on a busy machine | `tests/measure_deploys.py` | 2 | **2.4, 2.7, 2.6** |
| The same when they are installed again | `tests/measure_deploys.py` | 2 | **4.2, 4.8, 4.6** |
| A cached image's start at p50, as a multiple of the same Go program's in a zip | `tests/measure_deploys.py` | 1.2 | 1.04, 1.14, 0.94 |
| The same for Python: `awslambdaric` without bytecode, against our runtime without a template | `tests/measure_deploys.py` | 1.2 | **3.2, 3.4, 2.9** |
| Anonymous memory during an upload of 240 MiB, in MB: a front-end, a control node (one run, on a busy machine) | `tests/measure_deploys.py` | | 32, 24 |
| An image of 9,500 MiB: its pull, and its first invoke (one run) | `tests/measure_deploys.py` | | 43 s in 135 MB of a control node, 13 s in 260 MB of a worker |
| Small invokes' p99 beside 16 clients that echo 6 MB | `warm` | 10 ms | **22, 17, 23** on a busy host |
| `region` on 59 machines, at 1,020,000 a second † | `region --cluster FILE` | None refused | **0.9% refused** |
| From an owner's failure to granting again, at worst † | `failover` | 500 ms | 397, 416 |
| The same with etcd's leader lost too † | `failover` | 2,000 ms | 536, 471 |
| From a host's failure to its last lease † | `stale-host` | 150 ms | 85 |
| Invokes of stale code after a change is acknowledged † | `alias` | 0 | 0 |
| Confirmed data lost to empty, old, damaged and full disks † | `disks` | 0 | 0 |
| Goodput in the worst of all cases † | `overload` | 80% | **43, 45** |
| Other tenants' p99 there † | `overload` | 100 ms | **756, 1,044** |
| Events accepted a second † | `async` | 20,000 | 115,800 |
| Time to accept at 10,000 a second, p99 † | `async` | 25 ms | 15 |
| Events lost while every role fails † | `async` | 0 | 0; 0.03% ran twice |
| Reading the busiest tenant's history; all usage ‡ | `history` | | 14 and 176 ms; 210 and 2,462 |
| Loading four million versions, eight nodes at once: control and placement; the others | `versions` | | 20 s; 8 s |

A front-end, placement, control or dispatcher node needed about 108 MB for the catalog of 40,000 tenants, and an idle Python sandbox 2.3 MB. †

## Single runs of 0.3.0

These were of its last build, which paces spare sandboxes, on the same kind of machine. They did not take turns with another build, and only these figures were kept.
Buyers' p99 was 11.9 ms in the Python sale with default settings, where other tenants' was 1.52 times its quiet value. It was 12.9 with `SnapStart`, and 34 beside the hostile tenant.
In two sales at once it was 36, and 0.016% of other tenants' invokes failed.
