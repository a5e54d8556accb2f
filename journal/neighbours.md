# The last ways to take a neighbour's CPU, memory and pids

[CPU quotas](cpu-quotas.md) and [memory grants](memory-grants.md) left six entries in the known issues. Figures here are from the controller's simulated machine, unless they name a test.

## A low limit beside idle cores

Beside a tenant with a limit of 20,000 that used 16 of 32 cores, one with a limit of 10 got one core while 15 were idle, since they were kept for the first to double into.

| Option | Verdict |
|---|---|
| Keep at most half of the idle cores, for anybody | A hostile tenant would get about 8 cores beside a sale, where 6 were already too many |
| Keep the room only while the busiest tenant starts clones, and otherwise an eighth of the cores | Chosen. It gives 12 cores. But a template can stall its clones for ever |
| Let any tenant have a quarter of what the others really leave | Chosen too, for that case. It gives 4 to 7 |

## Cgroup v2 only slows a tenant down

`memory.high` delays each process by at most 2 s for each 256 KB, so thousands of them go on growing. Each tenant now has a `memory.max` too, at which only its own processes are killed.

| The hard limit | Verdict |
|---|---|
| A few percent above the grant | A new tenant's grant is small, so an ordinary import would be killed before the grant was raised |
| Equal parts of the 3% that is granted to nobody | With a thousand tenants that is 4 MB each, and fifty processes pass it in one step, on an empty machine |
| **The grant and about a third of what is available,** divided among those that are past their grants | Chosen. It is the dynamic threshold of shared switch buffers: far away on an empty machine, and however many tenants press on it, some memory is left |

With the kernel's delays in the simulation, four growing processes of a tenant within its share reached that limit before a hog's sandbox could die. So a tenant for which another is to lose a run may go four times as far.
Exempting it would again let thousands of its processes take the whole worker.

## A neighbour's init was killed in the simulation

In the seed 3000000410 a hog held 960 MB of a budget of 1,000, and a neighbour 143. Shares divided what was *held*, so the hog, whose limit was 128 times as high, was always within its own. The neighbour was 11 MB over.
Shares now divide no more than the budget. And when no tenant is waiting at a grant, the victim is the one with the most bytes beyond its share, not the highest ratio.

## Pids

Two tenants could take all. [Lowering limits ahead](bugs/two_tenants_take_all_pids.md) had failed runs that would have fitted, and a fork can't wait as a page fault does. So limits still overlap, and when
under a sixteenth is free, the tenant that is furthest over its share gives some back, by the same function that chooses memory's victim. It is asked for no more than its excess: at first one of two equals paid for both. It takes up to about 0.1 s, in which a neighbour's fork can still fail.

A Java sale stopped at 300 sandboxes, because only ten tasks for each could be borrowed. That is now 32, so the machine's numbers are the limit: about 1,200 sandboxes of twenty threads under a `pid_max` of 32,768.
We did not have the worker raise `pid_max` itself, since that setting is the operator's, and the whole machine's.

## Code

An unpacked file's inode is charged to the worker's cgroup.

| Option | Verdict |
|---|---|
| Unpack in the tenant's memory cgroup | Cgroup v2 needs a process for that, and the cgroup would have to live as long as the code |
| Count the inodes as free | [Tried before](bugs/unpacking_takes_uncounted_memory.md): a tenant can pin them |
| **Charge files to the tenant's share of the code cache,** so that a full cache stands for a sixteenth of the memory | Chosen. The cache already did so for the disk's inodes, and evicting code frees even pinned ones. One zip counts for at most 40% of the cache, so that it loads on any worker. Evicted code that runs still hold can bring one tenant to twice the cache |

On 800 MB, two zips of 60,000 files then fill the cache, and the test's own invokes got 503, in the emulator and once at a load of 200. The worker's log showed old zips being loaded again and again. By reading, there were three causes:

- The room for standby templates was judged by the largest zip's bytes, so four were ordered where two fit, and evicted one another. Files now count there too.
- A load was refused while two of its tenant's own were being unpacked. It now waits for them.
- Evicted files that took over 3 s to remove counted as staying. They now get a minute.

The 64 MB of chunks that were kept for peers are now read from the file that the fetch is writing. All loads together may take a quarter of a small worker, and at least 160 MB.

## `EINVAL` from `cpu.cfs_quota_us`

Cgroup v1 refuses a sandbox's cap that is above its tenant's quota, which did no harm, and is no longer tried. By reading, it could also refuse the tenant's quota: when a cap was set just after
the others had been lifted, when a cgroup vanished during that walk, or while a removed cgroup still had one. Those three are closed too.
