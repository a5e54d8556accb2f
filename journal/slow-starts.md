# When starts can't keep up

Three troubles had one root, a queue of starts that behaved badly once it was long. [stampede.md](stampede.md) has the
design that they were found in. Every figure is from a 32-core AMD EPYC virtual machine that was busy
with other work (load average up to 400), old and new taking turns or running side by side.

## A slow machine shut a function out

The [audit](../docs/promises.md) saw a function whose alias moves every second get almost only 503s for 45 s. To see it
again we pinned two workers to one core beside four busy loops, and sent 50 invokes a second of 10 ms, with a timeout of
4 s, for 30 s while the alias moved.

| | Failed, three runs | Longest stretch with no success | Median of the rest |
|---|---|---|---|
| Before | 47%, 65%, 76% | 6 s; then twice 15 s, to the end of the run | 2.5, 0.4, 1.3 s |
| After (9467d69) | 1.6%, 7.9%, 0.5% | under 3 s | 0.02, 0.03, 0.4 s |

One sandbox would have served all of that traffic. We had guessed that the queue kept starting sandboxes that nobody
wanted. It did, but reading it with the failure in hand showed four more faults. We mended them together, so can't say
which mattered most.

- **A start was thrown away with its invoke,** even while it was being built. In a queue longer than the timeout that is
  every start. Now one that has had its turn stays in its seat.
- **A turn ended after 100 ms whatever it was spent on,** so the slower the machine, the more it was given at once. Now
  only an init can outlast its turn.
- **A tenant's starts stood in one line,** so a new version's first sandbox waited for the old version's fiftieth. Now
  versions take turns.
- **Starts that nobody waited for stayed in the queue.** One whose invoke has been served by another sandbox is now dropped
  if it has had no turn, and so is one ordered ahead that is still queueing after a second.
- **The owner takes a start that was left in a seat for a warm sandbox,** the newest, and so its first choice. Hence lone
  invokes that waited 3.76 s. After 50 ms an invoke now takes any idle sandbox of its version on that worker, and if it
  has had no turn in a third of its time it is sent back to try another host.

We thought of having the owner recall a waiting invoke as soon as any host has an idle sandbox. It would be quicker, but
adds an order to the protocol for what only a starved worker needs. So an invoke whose own init is slow still waits
for it, though another worker may have a sandbox free.

## A step was refused when it could have waited

A tenant's queue held about a second of starts, and the rest were refused. But a stampede of one version is not like a
crowd of different ones: each sandbox that is started comes back to serve the same line, which so moves ever faster.
Now only the number of *versions* that may wait is bounded by length. A version's own line is bounded by its seats, by
the function's limit, in which waiting invokes count, and by each invoke's patience.

| `onsale`, a432081 against e39cad2 | Failed before (503) | after (429) | p99 of the rest before, s | after |
|---|---|---|---|---|
| `--variant step --stretch 0.2` | 9.7%, 6.1%, 22% | 0, 4.1%, 1.5% | 1.4, 1.1, 2.4 | 1.7, 3.1, 2.6 |
| The same at `--scale 0.05` | 15%, 20% | 0, 0 | 3.1, 3.5 | 1.0, 1.6 |
| `--variant alias-move --scale 0.05 --stretch 0.3` | 0, 0, 0 | 0, 4.3%, 0 | 1.1, 0.8, 0.8 | 1.2, 2.3, 0.7 |

The machine's load swung between 9 and 400 during these, so they are rough, and we have no quiet figures. No invoke is
refused for want of a turn any more. But starts are no quicker, so the wait is still seconds, and waiting invokes can
fill the function's limit, here twice its peak. In the worst run we saw, a full step at a load average of 90, 39% got 429
and the rest waited 8 s, where before the excess would have had a quick 503. At half scale the old queue was long enough
for `alias-move`, so that row shows no gain; we don't know whether its one bad run was noise.

**Two sales** were profiled at `--scale 0.06`, where buyers' p99 was 35, 5.1 and 4.0 ms and the slowest waited 0.7 s. In
the opening second and a half, the twenty unpackings (two zips, ten workers) took 8 s of CPU, nearly half of it in first
touches of fresh memory. The first second holds 1% of a ramp, so code that takes much longer than that becomes the p99.
That may be the 422 ms seen at `--scale 0.1`, but we have not reproduced it.

## A full kernel made 50 starts a second

We had guessed that each new mount cost more as memory cgroups multiplied, and meant to mount less. `perf` showed the
reverse. The `xas_load` was all under `memcg_reparent_list_lrus`: *removing* a memory cgroup visits two lists for every
superblock on the machine, and a sandbox has three (`/proc`, `/tmp` and its IPC namespace's). With 3,000 sandboxes that
took about 5 ms, holding the two mutexes that making a cgroup and making a superblock need. A full worker evicts for
every start, so it paid that for each, and twice when a tenant's cgroup went too. Mounting less could have saved a third.

So a vacated cgroup is now kept for half a second, and the next sandbox of that tenant takes it. A tenant's own cgroup,
once empty, can go to any tenant, with the vacant ones inside it. None is used again that has processes, has seen an OOM
kill or a CPU cap, or is still charged for over 4 MB.

| `lanternfish-lab run churn --scale 0.65` on 8 cores: 2,600 sandboxes | Starts a second while filling | While evicting | p99 then, ms |
|---|---|---|---|
| Before | 267, 459, 407 | 81, 89, 61 | 564, 520, 885 |
| After (e39cad2) | 274, 457, 251 | 215, 489, 325 | 178, 63, 237 |

That workload, a long tail of tenants with one sandbox each, is the best case. A cgroup can't change its parent, so a
tenant that grows at others' expense gets nothing from theirs. Those are removed at a pace that follows the number of
sandboxes, and without a pause once a thousand are waiting. We have not run 4,000 on 4 cores again.

## What is left of a start

Of about 17 ms of CPU for a checkout's start, Python and its imports take 11, building the sandbox 5, and making its
cgroups 1, half of it spinning for the kernel's lock. The largest parts of the 5 are two seccomp filters (0.9 ms, mostly
the kernel running them for every call number) and two forks (0.5 ms). None seemed worth more code.

## Open: the full sale's tail

On 23 workers that were short of cores, the full sale's p99 was 2,367 and 1,055 ms with these changes, and none failed. Between
those runs the code from before them gave 346 ms, and failed 0.19%. Machines differ, and we suspect that waiting a second in the
slowest one's queue costs what a refusal and another host used to save. The thing to try is to give up at once when a worker
expects its queue to be long and others are not backlogged. On one machine all workers lag alike, so nothing showed there.
