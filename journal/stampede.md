# The sale: who waits, and why

**Partly replaced.** Prewarming stands. The worker's mechanisms gave way to [one scheduler](scheduler.md), and
[sale-bottlenecks.md](sale-bottlenecks.md) goes on from here.

This is how the sale was first made fast, with a tiny checkout. Getting the code there is in
[code-distribution.md](code-distribution.md), and the cost of one start in [cold-starts.md](cold-starts.md).

Unless it says otherwise, a figure is one run of `lanternfish-lab run onsale --stretch 0.35` on a quiet 32-core AMD EPYC
machine at commit 8dba966, where `LANTERNFISH_WITHOUT=NAME` turns one design off. Commit 3b0820c removed the switches.

## Starting ahead, and taking whichever is ready first

A fifth of the ramp's invokes raise the concurrency, and each needs a new sandbox. So however quick a start is, the p99 is
a slow start, unless the sandbox is there first. The owner sees every lease, and keeps a rising version as many spares as
its concurrency rose in the last half second (`crates/lease/src/owner/ahead.rs`). And a run that ends gives its sandbox
to an invoke on the same worker that is still waiting for a start (`crates/worker/src/waiting.rs`).

| | `sale_p99_ms` | A sandbox's first invoke, p50 ms | Never used, of about 2,100 |
|---|---|---|---|
| Neither (`ahead,trade`) | 49 | 27 | 0 |
| First ready only (`ahead`), two runs | 45, 38 | 9.3, 9.1 | 5, 5 |
| Both, two runs | 19, 7.5 | 1.7, 1.7 | 62, 117 |

On one quiet machine starting ahead was not needed for the target. On 25 it was: without it the full sale's p99 was 337 ms.

The first rule doubled any burst that came all at once, which overfilled a cell in another scenario. Spares are now
at most a third of what is running. Counting spares that had been taken, rather than runs, would have been cheaper, but
then a failing init looks like demand and feeds itself.

## An even share is wrong when machines differ

The first full sale had a p99 of 340 ms: calm for eight seconds, and then not.

![The first full sale](sale-first-try.svg)

Spares went round the hosts in turn. Some machines were losing a third of their CPU to their hypervisor, and their
queues only grew, until all the spares that the owner was counting on stood in those queues. Now a heartbeat says
whether starts are queueing, and such hosts are chosen last (e036f11). The next run's p99 was 38 ms, with machines making
from 589 to 1,054 starts each. Before the fix three runs had given 340, 48 and 526, so one good run would have fooled us.

## The start budget

A tenant could start as many at once as half of a worker's cores ([now all](slow-starts.md#the-full-sales-tail-was-our-own-budget)), and about a second's worth may queue. The ramp never
notices (without it, `turns`: 9.9 ms). A step, 2,000 invokes a second from the first moment, is more than one kernel can start:

| `--variant step` | Failed | p50 ms | p99 of the rest | Refusal, p99 | Bystanders' p99 |
|---|---|---|---|---|---|
| With the budget | 9.5%, refused | 96 | 1,590 | 20 | 31 |
| and without first-ready (`trade`) | 9.6%, refused | 1.7 | 1,784 | 15 | 12 |
| Without the budget (`turns`) | 3.0%, none of them refused with 503 | 428 | 1,979 | | 145 |

We kept the budget for the bystanders' sake. In a step, first-ready spreads the wait over everyone: the first invoke of a
sandbox waited 165 ms at the median instead of 1,385, and the median buyer paid for it.

The queue is bounded by its length, not by time. On a machine so overloaded that it made only a few starts a second, a
function whose alias moved every second got no new sandbox for 20 s. Probably each start reached the head of the queue
as its invoke gave up. [slow-starts.md](slow-starts.md) has the fix, which also lets a step wait.

## Tearing down costs more than building

With `--variant full-hosts` 22% of the sale was refused, and `--variant teardown` took bystanders' p99 from 5 ms to 39.
The stacks of blocked threads showed starts waiting for the kernel's cgroup lock, and `perf` showed who held it:
`memcg_reparent_list_lrus`, which visits every mounted file system on the machine for each memory cgroup that is removed.
Each worker removed its own one at a time, but there were ten workers. Now a machine removes 40 a second, unless a
thousand are waiting on one worker, and the owner clears four idle sandboxes a second on a host (d68bf8b). After
that nothing was refused on full hosts (p99 9.5 ms), and the teardown left bystanders at 6.0 ms. (The pace now follows the
number of sandboxes, and [cgroups can be used again](slow-starts.md#a-full-kernel-made-50-starts-a-second).)

## Bystanders

Their warm p99 was about 4.8 ms before the sale and 9 to 13 during it, with most cores idle. Part of the 4.8 is their own:
a third are Node, whose timers overshoot, and a Node checkout's median wait is 3.4 ms where Python's is 1.5.

- We blamed thaws waiting for the cgroup lock. Without freezing (`freezing`) it was still 8.9 and 9.1.
- Nor was it starting ahead (9.2, 9.3) or the peers (9.6).
- Ten workers unpacking on four threads each did take every core for a moment. They now use half their share.
- A process that wakes on a busy core waits for the running one's time slice to end. On 8-core machines at `--scale 0.02`,
  each running both ways, a slice of 100 µs gave a median `bystander_p99_ms` of 8.2 (six machines; 6.1 to 34) against 12
  (eight; 5.5 to 18). That counts only second runs: a new virtual machine's first was far slower either way, and gave 11.8
  against 13.9. Nodes now ask for that slice. It costs the [warm path](warm-path.md) nothing that we can measure.

CPU is shared among tenants first and sandboxes second, by nested cgroups of equal weight; we tried no other weights.
A version with over twice another's sandboxes may not evict one that was used in the last ten seconds, so a sale that
fills the cell is refused and its neighbours are not.

Provisioned sandboxes are never evicted, and were checked only against their tenant's limit, so one tenant could
provision a whole cell. In the simulation its neighbour's first invoke then got `OutOfCapacity`. Refusing the call in
control would not last, since hosts are lost and tenants moved afterwards. So the owner rations: provisioning gets three
quarters of the seats that the cell has now, and the tenants that ask most go short first. The fraction is a guess.
