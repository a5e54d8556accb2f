# Memory grants that add up

**The decision.** Each tenant's cgroup is limited to a grant, grants add up to less than the worker has, and a process at the limit waits.
[Cold starts](../docs/cold-starts.md#sharing-a-machine) has the guarantees.

## The problem

Each tenant was limited to what it held plus most of what was free, so the limits overlapped. Two quick tenants, or one and a neighbour's
ordinary invoke, reached the machine's OOM killer, which takes the largest process. [Every patch](bugs/memory_is_overcommitted.md) made another
case worse, because a limit that kills must be generous and one that protects must be tight.

## The rules in 0.2.0

Each tenant has a *grant*, and grants add up to at most 97% of the worker's memory. `/tmp` and templates count in it.

1. An active tenant has a *reservation*: its peak of the last 10 s and a quarter, up to its share, which is at least an eighth of the worker. It may borrow what else is free, but for 4%.
2. A process that reaches its tenant's grant waits, while the worker raises the grant or evicts. With cgroup v1 a system call gets `ENOMEM` instead. With v2 the wait is a slowing down, so the kernel kills a process of a tenant that passes its grant by about a third of what is still free, or four times that if a neighbour is to lose a run for it.
3. If nothing can be evicted after 0.2 s, that tenant loses its largest sandbox, unless another holds a third more for its share. Then that one does.
   A tenant that holds under an eighth of the worker is spared while any holds more.

A run that ends so gets `Lanternfish.OutcomeUnknown`, as does one that times out after its tenant has been at its grant, or with cgroup v1 fails in any way.

## Options

| Option | Verdict |
|---|---|
| Reserve every run's `MemorySize` | A sale that uses 20 GB would reserve 500 |
| Limits that add up, and kill | Tried before: four runs of 64 MB were killed with 470 MB free |
| Wait at the worker's root cgroup | Not built. On cgroup v1 every tenant's system calls would fail meanwhile |
| Reserve each version's peak at admission, and refuse a run that does not fit | Not built. A version without history must reserve its `MemorySize`, so a small worker would refuse first invokes that fit many times over |
| **Limits that add up, and wait; reservations by each tenant's recent peak** | Chosen |

We had written that cgroup v1 can't wait. It can: with `memory.oom_control` a page fault sleeps at the limit. A system call still gets `ENOMEM`, so the
sampler looks every 2 ms when slack is small, is woken when an idle tenant wakes, and never lowers a grant to within 4 MB of an active tenant's use.
New cgroups inherit that setting, so each child of a tenant turns it off again.

**Who loses when nothing is left.** Two of our cases have the same shape and want opposite results: a run that grows should outlive a larger tenant's twelve small runs, and a sale's 23 small runs should
outlive a run that grows. Nothing on the worker tells them apart but the operator's concurrency limits, so those are the weights, as for CPU.

## Results

On 800 MB with cgroup v1, beside other clusters. Three cases that were expected to fail are now plain tests in `test_small_machine.py`, and its other tests pass unchanged.

**A wrong guess.** We first let a borrower grow while a quarter of the free memory was unreserved. In simulation a hog then took 53 of the 150 MB that a neighbour had lately needed.

## A tenant that is owed memory

On cgroup v2, `memory.high` slows each process by itself, so many of them together pass a grant quickly. A hard limit above the grant stops a hog. But it also
killed 3 of 120 processes of a tenant within its share, in the 0.2 s before the hog lost its run. That limit was already four times as far away for such a tenant, and any further is the machine's own.

So where another tenant would be killed, one for whose sake a neighbour is to lose a run is now frozen, until its grant has risen or it is no longer owed. That is how cgroup v1 behaves anyway.

The sampler does that, so a tenant that took about 1% of the worker between two of its rounds still lost a process. The kernel has to decide rightly by itself.

| Option | Verdict |
|---|---|
| Keep an eighth of the worker free | It costs every worker 5% more, and covers one small tenant at a time |
| Wake the sampler by `memory.events` | Sooner, and still a race |
| Make the tenant's processes unkillable, so that they wait at `memory.max` | It takes root, and a sandbox's own limit would no longer kill either |
| Only lift the hard limit | The worker's own limit is then reached, and the kernel kills its largest process, whosever that is |
| **Lift it ahead, to what the tenant would be owed, and give the processes of the one that would pay the highest `oom_score_adj`** | Chosen |

Scores [had failed three times](bugs/memory_is_overcommitted.md), as a rule of their own that disagreed with the worker's. Now they name the tenant that the worker would choose, and only while under a quarter of the memory is available.
Other sandboxes' scores are halfway between the worker's own and the highest, so a worker that is itself given nearly the highest can't mark a victim.

This has been seen to work once, in the emulator: the kernel killed one of the hog's processes of 24 MB, and not a bystander's of 50. That run failed because the test awaited answers from a stopped worker.
In the next, nothing was killed, so the worker seems not to have filled. `test_if_they_grow_before_the_worker_looks_the_kernel_kills_only_the_hogs_processes` now has twice the processes, and has passed in that form.

On a starved emulator, the worker once killed a steady run beside a hog's short burst, while the kernel held the sampler up. By reading, the hog still counted as starved after it had shrunk.
The worker now looks again before it acts on that. No test holds the sampler at that moment.

## Credit, for cgroup v1

`test_invokes_that_need_memory_for_a_moment_outlive_a_hog_that_grows_again_and_again` failed once in CI. Its first second, repeated with new tenants, showed why. The hog borrows 502 MB within 70 ms, while the
neighbour is still growing to 280. The neighbour then sits at its grant of 246 for the 0.2 s before the hog loses its run. Page faults wait there, but its runtime's write to a socket got `ENOBUFS`.

| Option | Verdict |
|---|---|
| Have our runtimes and init repeat a refused call | Not built. The handler's own calls would still fail |
| Kill the hog at once, or freeze the neighbour just below its grant | Not built. Each only shortens the race with the sampler |
| Lift the limit to all that the tenant would be owed, as with v2 | Not built. Nothing slows a tenant down on v1, so a steady run within its share could be killed where evicting would do |
| **Lift it by what the hog holds beyond its share of the whole worker, and freeze a tenant that is seen above its grant** | Chosen. If the sampler is late, the kernel kills the hog's processes |

Credit adds up too. It is divided among the active tenants, leaves out the hog's `/tmp`, which no process's death frees, and is given only once the hog's processes have the highest score.

Rounds of 1.2 s in which the neighbour lost an invoke, of 30 each, at a load of up to 240:

| The worker | Before | With credit |
|---|---|---|
| Runs freely | 2 | 0 |
| Is stopped again and again, for up to 0.15 s | 3 | 0 |
| For up to 0.3 s | 5 | 1 |

In that one, the worker was stopped before it had given any credit. The answer was then `Runtime.ExitError`, as once before the change, because the worker had never seen the tenant at its grant.
It now reads the kernel's count of refusals as well, and answers `OutcomeUnknown`.

**The cost:** a tenant above its share can lose a process where idle sandboxes could have been evicted, if its neighbour takes all that is free between two samples.

## What is left

- A tenant above its share loses runs when a neighbour grows into its own, even if it was there first. Reserving by version at admission would turn that into the neighbour's 503.
- With cgroup v1, a tenant that outruns the sampler, or waits for evictions, can still get `ENOMEM` if no neighbour is over its share.
- Cached files of a tenant that has under a sixteenth of the worker count both as its own and as free. [Unpacked code](bugs/unpacking_takes_uncounted_memory.md) is still charged to the worker.
- `memory.high` on cgroup v2 has been tested only [in an emulator](emulated-runs.md). It lets a tenant pass its grant by some percent.
- Evictions are still the scheduler's. The watchers of `/tmp` and of sockets are still threads of their own.
