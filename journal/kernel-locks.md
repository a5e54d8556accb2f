# A tenant that burns everything, and the kernel's locks

**The decision.** A tenant that is over its share of a worker gets a CPU quota that keeps cores *idle*, and not just a low priority. Tenant code never gets a cgroup
file: a clone's init moves the clone, from outside the tenant's CPU cgroup. An idle sandbox is frozen only when it uses CPU, so a warm invoke needs no cgroup lock.
[One rule](cpu-quotas.md) has since replaced the borrowers, entitlements and penalty below.

Figures are from `lanternfish-lab run onsale --checkout python --snapstart --variant hostile --stretch 0.4`, on 32-core AMD EPYC virtual machines with Linux 6.18,
cgroup v1 controllers, ten workers, and a build without LTO.

## The problem

The lab's hostile tenant now declares 10 GB, which escaped idle priority, and also takes [random legal actions](../crates/lab/README.md). Beside it nine buyers in ten were refused.
Kernel stacks showed a lock convoy. Moving a process takes the cgroup mutex, and then write-locks a semaphore that every fork and exit read-locks. When the writer lets go, the
kernel hands the read lock to all who waited, running or not. The next move waits until the slowest of them has had a core, and meanwhile more of them queue.
Between 35 and 90 hostile processes were waiting there at any moment, and 10 to 35 of ours for the mutex. On cgroup v1 a clone needs four or five moves.

So an ordinary fork bomb is enough, and priority is no cure: the processes that we wait for are the hostile tenant's.

## Options

One run each, so small differences mean nothing. Other tenants' quiet p99 was 5 to 6 ms. "Loan" means that clones moved themselves, which Linux 6.18 makes only partly cheaper.

| The hostile tenant gets | Idle cores | Buyers who failed | Buyers' p99 in the ramp and the hold, ms | Others' warm p99, ms |
|---|---|---|---|---|
| Idle priority; loan | 1 | 87% | | 88 |
| A quota that leaves a quarter of the cores to the platform, in periods of 100 ms | 1 | 90% | | 65 |
| The same; loan | 1 | 89% | | 86 |
| The same in periods of 20 ms, and idle priority; loan | 2 | 76% | | 193 |
| A quota that leaves half to the platform, 20 ms | 6 | 5.9% | Failed, 1,271 | 68 |
| 8 cores, 5 ms from here on | 8 | 0.7% | Failed, 1,364 | 76 |
| 8 cores, idle priority | 7 | 1.1% | Failed, failed | 44 |
| The same, sandboxes at a quarter of the weight; loan | 7 | 0.8% | Failed, 27 | 24 |
| 4 cores | 11 | 2.2% | Failed, 16 | 20 |
| 4 cores, idle priority, as a fresh machine's first run | 12 | 67% | | 22 |
| From here on idle priority, and its starts take no permit from others. A quota that leaves a third idle | 8 | 0.06% | 1,239, 734 | 48 |
| The same, as a fresh machine's first run | 5 | 29% | | 67 |
| The same, sandboxes at a quarter of the weight | 9 | None | 979, 593 | 42 |
| The same at a twentieth, with another seed | 8 | 0.9% | Failed, 32 | 26 |
| A quota that leaves half idle | 10 | 0.5% | 2,042, 23 | 16 |
| The same, sandboxes at a quarter of the weight | 12 | None | 291, 19 | 15 |

Only idle cores helped. Leaving half of them idle at all times would waste too much beside a few small tenants, so a borrower leaves a third, and as many again as the others use.
Beside a sale that comes to about half. **The price is throughput:** while any other tenant is active, one that could use the whole machine gets under two thirds of it, and beside busy
neighbours as little as an eighth, which is less than its max-min share.

A fresh virtual machine's first sale needs about twice the CPU, because [the host must back its pages](sale-bottlenecks.md#a-clones-first-invoke). In the run that lost 67%, the sale became a borrower too,
and had the same 4 cores. So now the headroom shrinks with the number of borrowers.

## Results

Before and after, alternately, with the seeds 1, 2 and 3. Every run is here. The first plain sale before the change was the machine's first run.

| | Before | After | Target |
|---|---|---|---|
| Beside the hostile tenant: buyers who failed | 95%, 94%, 95% | 0.3%, 2.1%, 1.4% | None: **missed** |
| Their p99 in the ramp, ms | Failed | 1,686, failed, failed | 100: **missed** |
| Their p99 in the hold, ms | Failed | 387, 17, 84 | |
| Others' warm p99, ms. None failed | 979, 868, 1,100 | 122, 12, 28 | |
| As a multiple of quiet | 181, 164, 204 | 26, 2.4, 4.0 | 3: **met once** |
| A plain sale: buyers' p99, ms | 240, 21, 17 | 23, 14, 17 | |
| Others' warm p99, as a multiple of quiet | 3.9, 4.5, 3.1 | 3.3, 1.7, 1.8 | 1.5: **missed** |
| Without `SnapStart`: the same | Not run | 1.8, 1.5, 1.7 | 2: met |
| Buyers who failed then | Not run | 76%, 64%, 75% | |

In the first round after the change, the machine's cores waited 73 s for their host's, against 3 and 9 s in the others.

**That left the opening.** The slowest buyers spent 1.6 to 2 s in the queue of starts, and the first five seconds are the worst in every run. The likely cause is that the hostile tenant begins at
the same moment and has no quota yet, while eight of the ten workers must still build a template, with two start permits each. [That guess was wrong](#the-opening).

## The quota throttled the sale

We had assumed that only a hostile tenant would use half of a machine. But where other programs slow every core, a sale does too. On such a machine with Linux 7.3, at `--stretch 0.3`,
14% of buyers failed and the rest waited for seconds, where 7415300 failed none and had a p99 of 58 ms. A reviewer also showed that a tenant could stay just under half, and hold a busier one to an eighth.

So each running invoke now entitles its tenant to a little CPU, and no quota is lower than what an unlimited neighbour uses beyond its own entitlement.
These runs are from a quiet 32-core virtual machine with Linux 7.3, all with the seed 1.

| Cores for each run | Beside the hostile tenant: buyers who failed | Their p99 in the hold, ms | Others' warm p99, ms (quiet: 6 to 7) |
|---|---|---|---|
| None | 0.14% | 44 | 15 |
| 0.072, which is what Lambda gives its smallest function | 19%, 8.4% | Failed, failed | 18, 20 |
| **0.01** | 0.95% | 16 | 13 |

**Our wrong guess was the principled number.** The hostile tenant floods with invokes that only hang, and a few hundred of them paid for all of its burning. The weakness remains at 0.01: a hundred sleeping runs buy a core,
so a tenant with the default limit of 1,000 can keep ten. Counting only what each run really uses would close it, but needs a reading of every busy sandbox in every round.
We have not repeated the run on a busy machine with the entitlement, and one run can't tell 0.14% from 0.95%.

**On Linux 7.3 the hostile case has become worse for buyers.** With the loan, [none failed](performance-before-0.2.0.md#harder-sales), and their p99 was over a second.

**A fork bomb that stays under its share gets no quota,** and a reviewer saw a neighbour's clones stall for 2 to 3 s beside one, though once also without it. We repeated that at a load average of 70 to 100,
with two sandboxes of 100 processes each. The slowest of about 240 clones took 0.54, 0.30 and 0.41 s beside them, and 0.14, 0.38 and 0.10 s alone, and none failed. So they slow clones, and the stall is not confirmed.

## The opening

We expected [standby templates](standby-templates.md) to cure the opening, and they did not: 2.6%, 0.7% and 0.2% of buyers still failed. So we logged each worker's quotas beside the buyers' waits, by the half second.
Buyers waited 20 ms whenever the hostile tenant had about 9 cores or fewer, and seconds when it had 13. It kept 13 for the first three seconds, because **its quota left room for what the others used, and a sale whose
clones wait for the lock uses almost nothing.** The cure is to count what they want: a core for each clone that is awaited.

These runs are from 32-core AMD EPYC virtual machines with Linux 6.18, with the seeds 1, 2 and 3. Variants in one block ran alternately on one machine. Only the one that names a commit was committed.

| A borrower leaves | Buyers who failed | Their p99 in the ramp, ms | Others' warm p99, ms (quiet: 4.4 to 7.3) |
|---|---|---|---|
| A third, and what others use; checked every 100 ms | 2.6%, 0.7%, 0.2% | Failed, failed, 1,009 | 28, 13, 22 |
| The same, every 25 ms from here on | 0, 0, 0.9% | 162, 324, failed | 19, 19, 21 |
| | | | |
| A third, and what others want | 0 | 57, 495, 44 | 18, 63, 24 |
| The same, ignoring the machine's idle time | 0 | 290, 143, 55 | 52, 67, 31 |
| That, without idle priority | 0 | 329, 63, 273 | 30, 29, 48 |
| That, with idle priority, two cores for a clone and a floor of a sixteenth | 0 | 211, 63, 1,101 | 36, 30, 36 |
| | | | |
| A third, and what others want, with the first measurement taken at its full value | 0 | 213, 38, 33 | 23, 20, 25 |
| A sixth, and twice what others want (d7c6763) | 0 | 326, 36, 30 | 53, 18, 19 |
| A sixth, and twice what others use | 11%, 0.9%, 6.2% | Failed | 61, 22, 31 |

The last row shows that counting awaited clones is what matters. We first chose a sixth, because it costs a lone heavy tenant less: without `SnapStart`, 60% and 61% of buyers failed against 66%, and others' p99 was 1.6 and 1.4 times quiet against 1.3.

**The quota also slowed the plain sale,** when that was a fresh machine's first and so needed 19 cores: its p99 was 464 and 177 ms in two such runs, while 8 or more cores were idle. A quota just above a tenant's average usage still delays
its bursts. So a quota now begins only when it would be below that usage.

What is left is the first half second, in which the slowest buyers wait 200 to 600 ms. The hostile tenant is not limited until a clone has been held up, and the convoy then takes time to drain.

### Why that rule was replaced

It won on the one machine where we had tuned it, and failed in two other places.

- **On real 8-core workers it throttled the sale itself** ([the run](sale-bottlenecks.md#what-limits-it-now)). Other tenants use a third of such a worker, and twice that left the sale next to nothing. In the lab they use 1%.
- A reviewer showed that a template decides how long its clone is awaited. So a tenant that used no CPU could appear to want every core.

Both came from estimating demand. **The rule now reacts to the harm itself.** A borrower only has to leave a sixth idle, and keeps at least half. When another tenant's clone waits 20 ms to have its cgroups made, which no
tenant code can prolong, the borrower gets an eighth for ten seconds. A tenant that uses under 2% of a core for each run is spared that, since a sale on those workers used 1.5 to 2%, which leaves little margin.

A penalty first left a tenant only its entitlement. A new machine's first sale, which needs far more CPU for each run, then lost 7% of its buyers, probably by being penalized. A penalty now leaves
the whole 2% for each run. [One such sale since](performance-before-0.2.0.md#the-latest-runs) lost none, but was still slow.

It has three known weaknesses. Fifty sleeping runs for each core escape the penalty. A lone move holds the lock for as long while it waits for RCU, so a CPU-heavy tenant that forks nothing can be penalized beside
a neighbour's bursts of starts, for as long as they recur. And each worker decides alone, so a hostile tenant keeps its CPU on a worker where nobody's clone has stalled.

## Who moves a clone

| Option | Verdict |
|---|---|
| The clone, with lent files | Quickest on Linux 7.3, but tenant code can hold the lock. Removed, and so a lone clone now waits for the kernel's RCU there too |
| A thread of the worker's | Our plan, and unsafe. A move names a pid, and a pidfd does not keep that number from being reused. A template could kill its clone at the right moment, and have a stranger's process moved into its cgroup |
| The clone, with `ptrace` checking each call | Needs no write lock on Linux 7.3. Not built: it would be a new security boundary, and would not help on 6.18 |
| **The clone's init, which joins the tenant's CPU cgroup last** | Chosen. Its pids can name only the clone's own processes. It also takes the mount and network locks at the platform's priority |

`favordynmods` should remove the convoy from Linux 6.18 on. It was tested only [on Linux 6.1, and without load](sandbox-processes.md#favordynmods).

**On a machine that other programs saturate, clones are now slow on Linux 7.3 too.** With compilers running beside an early version, which had the 100 ms quota, 97% of buyers failed,
against 24% with the loan. No quota of ours makes idle cores there.

## What went

- The loan, the epoll set that watched it, its clean-up, the check of the kernel's version, and the setting `lend_cgroup_files`. With them went `MIN_KERNEL_FOR_LOANS`, `RETURN_TIMEOUT`,
  `CLEANUP_TIMEOUT`, and the worker's second count of a clone's threads.
- CPU that is bought with memory, and its token bucket: `MIN_ALLOWED_CORES` and `MAX_DEBT_TIME`. **Its replacement has more constants, not fewer:** nine.
- The janitor's wait for a gap between starts and its count of sandboxes: `MIN_GAP_IN_STARTS`, `MIN_PAUSE` and `PAUSE_PER_SANDBOX`. It now pauses for twenty times as long as a removal took.
  We did not reuse every cgroup. One that has been killed, capped or left with memory is still removed, and so is a family's. The new pacing has not been measured on full hosts.
- A tenant's use of `nice` and `sched_setaffinity`, with which it could starve a process of its own inside a fork.

Cgroup v1 refuses a quota that is lower than one beneath it. One capped sandbox would have made its tenant immune, so such caps are lifted.
