# A slab of calls, and polling for brief runs

**The decision.** We built both, and kept neither. 3e718d95 has them behind switches. **The warm path's three targets are still missed.**

**The problem.** A warm Python invoke cost 3.2 to 3.8 nginx hops of CPU, for a target of 2.5, and its serial median was 2.4 to 3.3 hops, for 2.3. One machine served 433,000 of `region`'s million.

## The profiles

These are from `perf` on a busy machine, without link-time optimization: `warm --scale 0.5` at its peak, and `region --scale 0.03`.

| Share of the thread | Kernel | tokio | Largest functions |
|---|---|---|---|
| `warm`: a front-end | 43% | 6% | Waking others 9%, `malloc` 3% |
| `warm`: a worker | 51% | 7% | Waking others 18%, `pread` 7% |
| `region`: a front-end | 26% | 6% | `memmove` 8%, polling futures 7%, `malloc` 6% |
| `region`: a worker | 43% | 8% | Switching 14%, hash maps 6% |

We took the third row's items for misses of the cache, since each is the first to touch what has waited through a run.

## The slab

All of a thread's calls share one task. A waker pushes an index on a list, and the task polls those in a batch. Unlike tokio it knows which future comes next, so it can prefetch that.
It served workers, HTTP/2 streams and, without prefetching, the lab's generator. A real run kept its timer, and a queued one its channel.

`region --cases region --scale 0.25 --rate 200000 --stretch 0.08 --threads 3 --set frontend_threads=4` on a quiet 32-core EPYC, in two rounds. No invoke failed.

| CPU, µs | Front-end | Worker | Generator |
|---|---|---|---|
| **Tasks that are used again, as before** | 33.8, 36.4 | 28.2, 27.3 | 11.3, 13.2 |
| The same, with [huge pages](allocator.md) in workers | 36.8, 33.9 | 27.9, 28.7 | 13.0, 11.4 |
| The worker polls a call once as it reads it | 34.4 | 28.5 | 11.5 |
| The slab | 34.3 | 28.6 | 9.8 |
| The slab, prefetching two calls ahead | 33.6, 33.7 | 28.6, 28.5 | 9.6, 9.8 |

**A wrong guess.** We expected prefetching to save a front-end 6%. Only the generator clearly gained. But these loops were 70 to 90% busy, where [coalescing](coalescing.md) spends a saving on
a shorter window, so a small gain could hide. The added p99 shows little of one: 10.2 to 11.8 ms with the slab, and 11.7 to 14.3 without, apart from one run's 167. We did not run the slab at the peak.

## Polling and windows

A thread that [polls](lease-latency.md) needs no waking. We had a worker poll during a brief run, a front-end while it awaits a lease or such a run, and an owner from 2,000 messages a second.
For the peak, a loop with 16 invokes in flight slept out a window between wake-ups. Polling stops when cores are full, and one client fills no window, so each run tried one of each.

`warm --brief --stretch 0.4`, in three rounds on the same machine, in the order of the rows. Figures are µs.

| Polling | Serial p50 | Serial CPU | At the peak | CPU | Of which the front-end |
|---|---|---|---|---|---|
| e917dc1 | 865, 540, 562 | 1,518, 811, 897 | e917dc1 | 476, 247, 373 | 83, 55, 70 |
| nginx in those runs | 200, 222, 182 | | | 66, 68, 50 | |
| **None** | 667, 605, 546 | 1,243, 1,063, 898 | **As it is** | 256, 257, 214 | 73, 72, 66 |
| nginx in those runs | 186, 230, 180 | | | 58, 59, 54 | |
| All three roles | 574, 539, 403 | 1,585, 1,470, 1,126 | A worker's window of 0.1 ms, three brief runs a core, a cork of 1 ms | 213, 182, 218 | 59, 52, 64 |
| The worker | 748, 576, 593 | 1,376, 1,023, 1,026 | That window alone | 252, 204, 240 | 65, 61, 70 |
| The owner | 445, 529, 559 | 1,093, 1,358, 1,469 | No cork | 164, 200, 193 | 50, 58, 60 |
| None, with the slab | 474, 545, 608 | 754, 915, 1,144 | The slab | 142, 212, 161 | 47, 65, 50 |

Another machine was steadier, with `--stretch 0.3`. Its runs without any switch failed, for want of nginx.

| Polling | Serial p50 | Serial CPU | At the peak | CPU | Of which the worker |
|---|---|---|---|---|---|
| The worker | 489, 481, 474 | 803, 780, 773 | A worker's window, three brief runs and the longer cork | 185, 179, 185 | 48, 46, 48 |
| And the front-end | 466, 500, 542 | 806, 868, 922 | Huge pages in workers | 201, 194, 183 | 55, 52, 49 |
| And the owner | 395, 445, 453 | 1,119, 1,281, 1,231 | A front-end's window of 0.5 ms | 199, 194, 188 | 55, 55, 52 |

**Polling everywhere takes 11 to 26% off the median, for 25 to 38% more CPU,** and still gives 2.2 to 3.1 hops. It removes four of the eight wake-ups, so we had expected half the time to go.
It helps only a client that is alone on an idle machine, and an owner would burn a core for it.

**At the peak the machine's drift exceeds every effect.** The slab won all three rounds, but the front-end, whose HTTP/1.1 does not use it, gained nearly as much. Those runs can't tell
better batching from luck, and they can't show whether the cork still pays. It stays, for [its paired measurement](warm-path.md#run-queues-and-a-cork).

## The rooflines

| Target | What it allows | What is spent |
|---|---|---|
| 2.5 hops of CPU | About 140 µs | A front-end alone is one hop, a worker 0.9, a sandbox 1.1 and the owner 0.2. With a hot sandbox's 15 µs the sum would be 2.4, but only [pinning](warm-path.md#keeping-a-few-sandboxes-in-the-cache) has come near that |
| A median of 2.3 hops | About 430 µs | Eight wake-ups against four make 2 hops, before any work of ours |
| A million a second | 32 µs, of which the generator takes 10 to 12 | [50 µs](release-figures.md#the-region) in the three roles. Without tokio, `malloc` and `memmove`, over 40 would remain |

## Switches

No switch that is off by default is left on this path. `frontend_link_threads` and `placement_link_threads` stay, since each gains in [large](link-count.md) clusters and [loses](coalescing.md) in small ones.

## Not tried

- Switching the slab on and off within one peak, which would cancel the drift.
- Timing a profile-guided build. We made one, which takes two builds, runs of the lab and an `llvm-profdata` as new as rustc's LLVM. Killed nodes leave profiles only in continuous mode,
  and those merge only without value profiling. Fat linking with one unit of code [once gained 3 to 4%](invoke-cost.md#what-did-not). It now took 20 minutes on a very busy machine, and was not timed again.

## Whose time `region` takes

Five seconds of `perf` on the whole of a quiet machine, at full size, while it held 85% of its peak:

| | Share of the machine | Of which the kernel | Largest functions |
|---|---|---|---|
| Front-ends | 33% | 26% | Polling futures 9%, `memmove` 5%, `malloc` 5%, admission's ledgers 4% |
| Workers | 20% | 23% | Polling a run, with its simulated sandbox, 19%; the lab's other code 6%; counting usage 8% |
| The generator | 13% | 17% | Signing 10% |
| Placement | 12% | 38% | `memmove` 4%, a host's counts 4% |
| Idle | 16% | | |

So the lab has about a fifth of the busy time, and the product the rest. Even with no lab and no idle core the machine would serve only 1.6 times as much, where the million needs 2.3.
