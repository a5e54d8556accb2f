# What limits the sale once starts are clones

**The decisions.** A prewarmed clone prefetches the pages of its first invoke. Vacated cgroups are removed only in the gaps between starts. The platform's event loops
outweigh all sandboxes, and a tenant that uses more CPU than it has bought runs at idle priority. An alias with traffic moves only after its next version has been prewarmed.
On one machine, the sale is now limited by the CPU that copying a clone's pages takes. On many, it is limited by its first second, in which only two workers have a template.
**A hostile neighbour was not solved,** and the rules for CPU priority and for removals [have since been replaced](kernel-locks.md). [Performance](../docs/performance.md#the-sale) has the current figures.

Unless it says otherwise, a figure is from one run of `lanternfish-lab run onsale --checkout python --snapstart` on a 32-core AMD EPYC virtual machine.

## Where we began

With [templates](templates.md) and [the new scheduler](scheduler.md), at 39ceaa9:

| Case | Buyers' p99, ms | Other tenants' p99, ms (4 to 6 when quiet) | The slowest buyers' time went to |
|---|---|---|---|
| Plain, two runs | 55, 108 | 11, 35 | The handler |
| Node | 119 | 45 | The handler |
| `step` | 1,280 | 43 | The queue of starts |
| `two-sales` | 475 | 138 | The queue of starts |
| `alias-move` | 8% failed | 55 | |
| `hostile` | 89% refused | 677 | The lease, 2.9 s |

## A clone's first invoke

No buyer waited for a start, because prewarming had a clone ready. But its first purchase took 37 ms, against 2 for later ones and 5 outside a sandbox. A fifth of the ramp's
buyers are a clone's first, so that set the p99.

The first purchase writes to 1,900 pages that the clone shares with its template, mostly to change reference counts. Nearly half of Python's CPU in the ramp was in `do_wp_page`, and
most of that in the first touch of the new page. On these virtual machines a page that the guest has not used lately must be faulted in by the host too: 4.5 to 6 µs against 1.6
with one thread, and about 7 in a sale. With memory that has just been freed, the same purchase takes 10 ms.

| Option | Result |
|---|---|
| Fill the holes in Python's allocator before forking, so that new objects share pages | 1,973 faults against 1,907. Our guess that allocation scattered the writes was wrong |
| Also clear the type cache | 1,860 |
| The tenant makes one purchase in a before-snapshot hook | 1,258. It is good advice, but we can't do it for them |
| Keep a reserve of memory that the host has backed | Not built. A sale needs 18 GB, and it would help only on such virtual machines |
| **Copy the pages while the clone is a spare** | Chosen. The first invoke's p50 fell from 37 to 7 ms, and the buyers' p99 to 18 ms |

This is working-set prefetching, as in REAP. The worker reads `/proc/PID/pagemap` of the 1st, 2nd, 4th… clone to be invoked, and a prewarmed clone calls `MADV_POPULATE_WRITE` on
those ranges before it reports that it is ready. The reading is taken 50 ms into the invoke and not at its end, because the handler takes a second, and the first second of the ramp is 1% of its
buyers. A clone that an invoke is waiting for prefetches nothing.

It moves the cost and hardly lowers it. So it does nothing for `step` and `two-sales`, which need more CPU than the machine has, and nothing for the first clones of a version that has never run.

## A hostile tenant

We expected fair shares among tenants to be enough, and they were not, for two reasons. The nodes of a local cluster share one scheduling group, whose weight equalled that of each
worker's sandboxes, so with ten workers the platform got an eleventh of a saturated machine. And an equal share is too little: the sale needs nearly half the machine.

Eight 8-core machines ran `--variant hostile --scale 0.02` with three workers, taking turns with these settings. None of the settings was committed but the last.

| | Buyers' p99, ms | Other tenants' p99, ms |
|---|---|---|
| As it was | 2,460 | 75 |
| With time slices of 3 ms for sandboxes, and not 0.1 (2 runs) | 107, 500 | 43, 87 |
| The platform before all sandboxes, by `nice`, `cpu.idle` or weight (9 runs) | 274 to 2,170 | 18 to 41 |
| The same, and a tenant in excess has 1/16 or 1/64 of the weight (7 runs) | 64 to 231 | 19 to 29 |
| **The same, and a tenant in excess has idle priority** (8 runs) | 33 to 95 | 11 to 20 |

In the last three rows, time slices of 0.1, 0.7 and 3 ms made no difference that we could see, so they stayed as they were. One machine with Linux 6.18 is left out of the table: there other tenants' p99 was 95 to 242 ms in all three
runs, nearly all of it between the worker and the handler. That kernel holds the cgroup lock for longer when [a clone is moved](templates.md#how-a-clone-gets-into-its-cgroups), so thaws are the likely cause.

*Excess* is what Lambda would not have given: over one core for each 1,769 MB of the tenant's active sandboxes. In those runs a tenant was demoted for two seconds after any excess. That would have given one that is
only just over its share far less than it had bought, so it became a token bucket. A tenant that declares enough memory is never in excess, and still gets an equal share.

**That did not carry over to 32 cores.** On one such machine no buyer failed, but the p99 was 1.2 s, all in the first five seconds while templates were being built. On another, 92 to 96% of
buyers were still refused, as before the change. We should have repeated the large case before trusting the small one.

The second machine ran Linux 6.18. There 48 of our threads were waiting for the cgroup mutex, and 9 Python processes for the lock that forks and exits share. On that kernel, moving a clone into its cgroup takes the
second lock for writing while it holds the first. So it probably waits for a hostile process that is in the middle of a fork or an exit, and has no CPU. A fix must keep clones from being moved
at all, or keep that move from waiting for another tenant. Mounting cgroups with `favordynmods` may help, and was not tried.

Sandboxes first got a quarter of the platform's weight. That [cost a warm invoke a fifth more CPU](warm-path.md) at peak, and made no difference to the plain sale, so they now get an equal weight.

## Full hosts

On three 8-core workers with 4,000 sandboxes each, beside 10,000 invokes a second (`--variant busy-partition --scale 0.1`), the sale collapsed: 17% failed, and a clone took 220 ms
although a fifth of the CPU was idle. Kernel threads spent nearly a core in `memcg_reparent_list_lrus`, and the starts were spinning on the cgroup mutex behind it.

Removing a memory cgroup visits every superblock on the machine, and each sandbox has three. We knew that, and paced removals, but only until 1,000 were waiting. On a full host every start evicts, so a sale
passed that bound, and the removals then held the lock almost all the time. Earlier sales in a row on one cluster had probably slowed down for the same reason.

Removals now wait for a gap of 50 ms between starts, and 8,000 may wait. On the same machines, at scale 0.06, two sales in a row then had a p99 of 86 and 62 ms, with no failure. That was also less
load, so the two changes were not measured apart; the removals' share of the machine fell from 10% to under 3%. A machine that evicts more than about 70 sandboxes a second for minutes still
reaches the bound. Using one tenant's empty cgroup for another would avoid removals altogether, but cgroup v2 can't move a cgroup to another parent.

## An alias that moves at the peak

Control asks the owner every 10 ms to start more of the next version, until it has as many sandboxes as the alias has used in the last second or 3 s have passed, and then commits. The
owner keeps no state for this, so a failover needs no care.

The new version has never run, so nothing can be prefetched, and 2,000 first invokes fall within the second after the move. Shifting traffic gradually would spread them. We did not build that, because an
alias would no longer change at one moment. A canary has the same effect and is the tenant's choice: its invokes record the working set that the promotion then prefetches.

The worst five seconds of the move now have a p99 of 268 to 1,740 ms, where 8% of buyers had failed. Prewarming used its full three seconds in every run. Templates for the new version
were built behind the old version's prewarms, so they now go first; we have not measured that change.

With standby templates on every worker we looked at the move a quarter of a second at a time, at scale 0.04 on a busy machine. Prewarming finished in 2 s, and the worst five seconds had a p99 of 80 ms.
The slowest buyers after the move waited neither in a queue nor for a start: their time was in the handler, in a clone's first invoke. In the first quarter of a second 208 of 213 buyers were a clone's first, and their median
wait was 29 ms against 8. At scale 0.1 that is 2,000 first invokes a second at 13 to 17 ms of CPU each, which is the whole of a 32-core machine. An earlier run at scale 0.05, while other work
filled the machine, collapsed, with the slowest buyers 2.6 s in the handler. So more prewarming can't help. What can is a cheaper first invoke, by [priming](priming.md), or a move that is not atomic.

Any version in an alias's history used to count as a rollback, which does not wait. So the second try at a version that had been rolled back was not prewarmed. Now only a lower-numbered one counts.

## A whole partition

With 50 workers, the buyers' p99 was 447 to 526 ms in the three sales whose load generators and owner had their CPU. The slowest buyers waited in the queue of starts, in the first five seconds.
A thousand buyers arrive in the first second, which is 1% of the ramp. Two workers have a template, each template forks one clone at a time, and another worker needs 0.6 to 0.8 s to build its own.
The owner orders one more template for every four concurrent runs, so the last of 48 is ordered 0.44 s into the ramp.

These are the next things to try:

- Order templates by how fast concurrency rises, and not by its level. Ordering one for every run would make a burst of twenty cost more than twenty ordinary starts.
- Let a template fork itself, so that one worker can make several clones at once.
- Hand a partition over when its owner's leases are slow. An owner that had lost half its CPU kept its partition, and refused 43% of a sale. That is [now built](hand-overs.md).
- Compare victims across hosts. Eviction is fair within a host, so on a host whose other sandboxes are all running, a small tenant loses its only one.
