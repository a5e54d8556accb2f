# The sale with default settings, against 0.1.0

114a4a86 ran three times alternately with e917dc1, on a 32-core AMD EPYC virtual machine with Linux 6.18, cgroup v1 and a `pid_max` of 32,768. Both had one worker, for which the older
lab was changed by a line. That layout ran the older release out of pids, so its figures are not those of its own ten workers. Files were in memory, and 80 GiB had been touched.
The cores waited for their host's for 201, 50 and 10 s in the new build's rounds, which were also longer, and for under 9 s in the old one's. No run had a violation.

| `onsale --checkout python --stretch 0.3` | e917dc1 | 114a4a86 |
|---|---|---|
| Buyers who failed | 56%, 50%, 47% | 0, 0, 0 |
| p99 of those who were served, ms | 5,423, 5,661, 5,445 | 21, 13, 15 |
| Other tenants' p99, quiet and in the sale | 4.6 and 9.2; 4.4 and 6.7; 4.5 and 7.6 | 5.3 and 12; 3.8 and 7.5; 4.4 and 8.9 |

Exact templates, forks side by side, the CPU rule and the pid limits went in together, and this run does not tell their gains apart.

| `warm --brief --stretch 0.4`, µs, with nginx's in brackets | e917dc1 | 114a4a86 |
|---|---|---|
| CPU | 346 (67), 245 (53), 292 (47) | 275 (58), 306 (68), 280 (53) |
| Serial p50 | 624 (224), 555 (162), 555 (165) | 647 (184), 580 (170), 616 (198) |

So the invoker's slabs, counting and the end of polling show no change either way. The serial wait was longer in each pair, by 4 to 11%.

Beside the hostile tenant, other tenants' p99 was 34, 27 and 20 ms, and none failed. Fastify's 241 ms is probably the schemas that it compiles in its first invoke; that was not isolated.
The single `SnapStart` sale, at 24 ms, was slower than every default one. Its generator ran 1.3 ms late, so that may be the machine.

## Before the release

b24d5b94 ran on the same kind of machine, in this order. No run had a violation, and no bystander failed. *Stolen* is how long the cores waited for their host's.

| Sale | Buyers' p99: ramp; hold, ms | Buyers who failed | Other tenants' p99: quiet; sale | Cold starts | Stolen, s |
|---|---|---|---|---|---|
| Python, to warm up | 14.4; 14.0 | 0 | 4.0; 8.1 | 2,079 | 0.2 |
| Python | 16.7; 14.4 | 0 | 4.0; 9.6 | 2,059 | 0.5 |
| Node | 39.9; 23.9 | 0 | 4.9; 11.1 | 2,069 | 1.8 |
| Hostile | 37.5; 45.3 | 0 | 5.1; 21.4 | 2,133 | 1.8 |
| Python | 18.1; 11.8 | 0 | 4.5; 9.3 | 2,051 | 0.3 |
| Node | 35.6; 24.9 | 0 | 4.3; 9.8 | 2,121 | 0.6 |
| Hostile | Infinite | **69.3%** | 20.4; 470 | 625 | 194 |
| Python | 81.7; 15.5 | 0 | 5.6; 63.3 | 2,086 | 44 |
| Node | 68.0; 197 | 0 | 4.5; 74.0 | 2,136 | 60 |
| Hostile | Infinite | **6.3%** | 19.8; 109 | 2,239 | 136 |

The four bad sales are the four with much stolen time. That may not be the whole cause: 114a4a86 failed no buyer in a longer round with 201 s stolen,
and the rules for cores, memory and pids have changed since. The buyers' errors were not kept, and [later runs](slow-cores.md) cleared those rules.

| `warm --brief --stretch 0.4`, alternately, µs, with nginx's in brackets | e917dc1 | b24d5b94 |
|---|---|---|
| CPU | 419 (46), 309 (49), 667 (47) | 159 (50), 163 (58), 220 (63) |
| Serial p50 | 645 (191), 529 (169), 670 (182) | 531 (169), 494 (214), 560 (200) |
| Peak, a second | 19,301, 24,232, 11,473 | 44,555, 42,681, 32,328 |

No invoke failed, and under 5 s were stolen from each pair. Each build ran its own lab, unchanged. The older one's CPU is higher than above, for no known reason.

## The whole table

59dc27b6 took turns with e917dc1 on the same kind of machine. The newer lab drove both, and gave the older release ten workers in sales. No run had a violation, no bystander failed, and **no buyer failed with the new code.**
*Stolen* is for both runs of a pair. The plain checkouts' pairs are [older](first-invokes.md#sales), and were not repeated.

| `onsale --stretch 0.2`, seeds 1 to 3 | Target p99, ms | e917dc1: buyers who failed | New: p99 in the ramp | In the hold | Other tenants' p99 | Stolen, s |
|---|---|---|---|---|---|---|
| Python, 2,000 runs | 25 | 63, 56, 64% | 15, 16, 16 | | | |
| Node, 2,000 | 40 | 46, 56, 47% | 25, 30, 25 | | | |
| Django, 1,000 | 100 | 69, 56, 45% | 13, 15, 68 | 11, 13, 44 | 5.6, 6.1, 43 | 0, 23, 85 |
| FastAPI, 1,000 | 100 | 55, 55, 75% | 23, 18, 25 | 18, 16, 19 | 9.9, 6.3, 11 | 45, 13, 231 |
| Fastify, 1,000 | 100 | 64, 44, 74% | **192, 100.5, 523** | 85, 92, 461 | 17, 6.4, 123 | 128, 14, 255 |
| The same with [its young generation](young-generation.md), later and on another machine | 100 | Not run again | 86, 91, **103** | 53, 81, 83 | 5.7, 6.4, 7.2 | 1, 0, 2 |

| An idle checkout's first invoke, 16 in a run; the target is a p99 of 50 ms | e917dc1: p99 | New: p99 | p50 | Stolen, s |
|---|---|---|---|---|
| Python | 766, 798, 838 | 35, 32, 20 | 24, 27, 14 | 46, 51, 6 |
| Node | 612, 621, 548 | 43, **50.7,** 27 | 36, 36, 20 | The same runs |

The last table has the young generation. It is `starts --scale 0.5` without the hundred later orders, with Python's and Node's labs side by side. At most 1 s was stolen.

| A start and its first order, ms of CPU | Default | `SnapStart` | Multiple; the target is 1.25 |
|---|---|---|---|
| Python, e917dc1 | 441, 474, 496 | 32, 30, 39 | 13.8, 15.6, 12.9 |
| Python, new | 33, 44, 42 | 36, 44, 43 | 0.92, 1.00, 0.98 |
| Node, e917dc1 | 438, 471, 477 | 40, 39, 50 | 10.9, 12.2, 9.6 |
| Node, new | 45, 58, 57 | 43, 52, 50 | 1.07, 1.13, 1.15 |

**`SnapStart`'s own start cost more than in e917dc1** in five of those six pairs, by 6 to 45%, which flatters the multiple. We did not find out why.
