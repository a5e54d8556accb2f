# When starts can't keep up

**Since replaced.** The worker's mechanisms described here gave way to [one scheduler](scheduler.md), and [docs/cold-starts.md](../docs/cold-starts.md) says what stands now.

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

## The full sale's tail was our own budget

On 23 workers with 156 cores in place of 192, the full sale's p99 was 2,367 and 1,055 ms. We suspected the changes above: that an
invoke now waited for a lagging worker where it used to try another. That was wrong. Six workers of 8 cores at `--scale 0.3`, the
same load for each core, showed the tail again, and `vmstat` showed the workers **40% idle while starts queued.** A tenant had four
turns, and on those machines a start lasts about 40 ms, much of it spent waiting for the hypervisor to supply fresh pages. That is
100 starts a second, exactly what the ramp asked for, so the least hiccup never drained. With 192 cores we had been just
on the right side.

| A tenant's turns, on 8 cores | The ramp: buyers' p99, ms | Bystanders' p99, quiet → sale | `--variant step --scale 0.12`: buyers' p99 | Bystanders' |
|---|---|---|---|---|
| 4 | 239, 204 | 22 → 107, 13 → 20 | 1,752, 2,828 | 20 → 29, 20 → 30 |
| 8 (efed83f) | 31 | 24 → 32 | 1,068, 2,244 | 24 → 20, 19 → 26 |

Half the cores had been a guess, made to leave bystanders some. Here they were no worse off with a turn for each core, since a
turn is not all work. But ten workers that share 32 cores went from two turns each to three, and there it seemed to cost them,
for nothing. In three alternating runs (8c5ea26 against 49a2083) their p99 went from 18, 8.5 and 8.1 ms to 11, 13 and 11 in the
ramp, and from 25, 13 and 11 to 25, 25 and 21 in a step; buyers' went from 232, 7.4 and 7.1 to 24, 15 and 13. The host was busier
in two of the new code's turns, so this is weak. **A tenant now has a turn for each core but one:** seven on those machines, and two
on the shared one. We had also sketched a budget that follows the machine's idle time, and did not need it.

## A full cell emptied itself

With real sandboxes the region refused 22% of its invokes for want of room, with over half of its seats empty. We suspected the
limit on descriptors. Watching one worker's count through a smaller run (six workers of 8 cores, 24,000 seats, 19,800 invokes a
second) showed instead that it filled, and then **fell from 4,000 sandboxes to 800 in four seconds** as the load rose. A start
destroyed its seat's old sandbox on arrival, then queued, and was given up when another sandbox served its invoke. So sandboxes
died at the pace of invokes and were born at the pace of starts, and the dying slowed the starts.

Now the old sandbox lives until the start has its turn, and gets its seat back if that never comes. The protocol needed nothing
new, since a host already says what a freed seat holds. The owner counts such a sandbox as stale, or a stampede would soon have
made every seat look recently used and been refused. (We first did that by dating it ten seconds back, which also ended its
keep-alive early. The 300 simulated seeds in `cargo test` passed; about one in 900 does not, 3000231 for one. It is now a mark on
the seat. Seed 3024905 then showed an unrelated way to the same end: a guess whose order was delayed for a whole keep-alive was
stopped as it began. A start no longer expires.) A guess no longer evicts on a host that has a queue.

That stopped the emptying, and **refused more**, because the collapse had been making room. Starts were still too few: under 100 a
second on a worker that was half idle. Sampling `/proc/PID/wchan` found the spawner, the one process that forks every init,
blocked 40 to 75% of the time in `dup_mmap` and `anon_vma_clone`. All inits map the same pages, so whenever the kernel looks up a
page's users it walks thousands of them, holding a lock that `fork` needs. These machines' memory scanner (DAMON) does so all the
time; reclaim and compaction would anywhere. Eight spawners wait side by side.

| The region, with 8 turns | Refused | Resident at the end, of 24,000 |
|---|---|---|
| Before | 2.4% | 11,322 |
| Sparing the old sandbox (74b0afe) | 6.8%, 8.7% | 22,754, 23,663 |
| and eight spawners (b38a51d) | **0** | 24,000 |

| `lanternfish-lab run churn` on 8 cores, four machines, each run both ways | Starts a second while filling | While evicting | p99 then, ms |
|---|---|---|---|
| One spawner: a machine's first run; its second | 127, 154; 299, 337 | 186, 133; 294, 283 | 382, 555; 350, 277 |
| Eight | 220, 239; 274, 526 | 300, 333; 220, 313 | 159, 146; 340, 218 |

A new virtual machine's first run is slower whatever it runs, and in second runs the gain is not clear. Spawners that executed
the program afresh now and then would shorten one of the two walks, but not that over the program's own file; we did not build
them. We had also given the lab a slower rise, thinking five seconds too steep for real sandboxes (b393e96). It was not needed.

## One slow worker sets the sale's p99

At 280e490 three full sales had a p99 of 1,186, 314 and 420 ms, where 8bef1fb had had about 50 on other machines. We feared a
regression. But one of the 20 workers was losing 59% of its CPU to other guests, and another 36%. Without those two, and with their
hosts given to the rest, the next three had 27, 79 and 133 ms. A worker has a twentieth of the buyers, so it need only keep a fifth of
its own waiting to own the p99. Owners already send new starts past a worker whose queue is long. Our guess, which we have
not tested, is that its warm sandboxes and the starts already given to it are what is slow, and nothing steers invokes from those.
