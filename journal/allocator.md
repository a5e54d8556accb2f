# The allocator's retention

**The problem.** In [an hour's soak](audit-runs.md#an-hours-soak) a worker grew from 64 to 263 MB, and did not shrink when idle. And [on Debian's kernel](emulated-runs.md#results) two
loads of large zips, one after the other, took up to 150 MB.

**It was no leak.** mimalloc's heap profiler (`MIMALLOC_PROFILE`) found 3 MB alive in a worker at the start of the short audit's load, 5 MB after three minutes and 7 MB at the end.
The growth was links' buffers and idle tasks, which have bounds. The allocator kept the rest, for three reasons.

- It asks for transparent huge pages, even where the kernel's setting is `madvise`. Each of a worker's 40 to 70 threads has pages of its own, which pin 2 MB apiece.
- With huge pages, it releases only whole free ranges of 2 MB.
- It releases memory only from a thread that is allocating, so an idle process keeps its peak.

We gave the short audit's four workers different options, never killed them, and ran its load for seven minutes on a busy machine. Figures are anonymous MB.

| | After 20 s | 90 s | 7 min | Idle again |
|---|---|---|---|---|
| As it was | 74 | 102 | 146 | 145 |
| A purge each second, in ranges of 64 KB | 50 | 72 | 172 | 176 |
| **The same without huge pages** | 17 | 33 | 46 | 49 |
| And with no delay before a purge | 15 | 24 | 40 | 39 |

**A wrong guess.** We expected the second row to be enough. The kernel makes huge pages again from what was purged, and that worker went on growing while idle.

We declined the last row, since every large payload would then fault all its pages in on the event loop. A dispatcher went from 57 to 17 MB without huge pages. Control nodes already had none.
Front-ends and placement nodes keep theirs, because they have few threads and large, cold heaps. They get the purge each second.
A worker's [CPU for an invoke](slab-of-calls.md) is the same without huge pages in `region`, and 0 to 6% more in `warm`.

## Loads

| Two zips of 48 MB, one run each | The peak rose by, MB | Held 7 s later, beyond the start |
|---|---|---|
| As it was | 68 | 58 |
| A purge each second, and no huge pages | 75 | 2 |
| And with no delay | 53 | 3 |
| **The second row, and a purge after each load** | 60 | 0 |

So the second load does not reuse all that the first has freed within the delay of 4 s. A load of over 8 MB now ends with a purge. We did not repeat this on the emulated kernel.

## A control node

**The problem.** A control node [grew from 17 to 150 MB](audit-runs.md#a-lighter-soak) in an hour. We suspected its caches of log indexes and usage, which may hold 160 MB.

**It was not those.** After 17 minutes of the full soak, a node had 115 MB and 34 threads, 20 of them for blocking work.

| Where | MB | How we know |
|---|---|---|
| Alive in the heap | 16, of which those caches had about 1 | The heap profiler. It had found 12 at 7 minutes and 13 at 13, mostly links' buffers |
| Outside the allocator's arena | 17 | `smaps` |
| Empty pages, most of them in threads' own heaps | 46 | Released when gdb called `mi_collect` on each thread in turn |
| The rest | 36 | By subtraction. A map of the resident pages suggests pages that are partly used |

Each thread comes to own a page of every size, and only that thread can release it. Tokio's idle threads take blocking work in turn, so a trickle keeps all that the largest burst started.
The growth should therefore end at some megabytes for each thread. Seventeen minutes can't rule out a slow leak beside it.

| The least in five minutes, one run each | MB | |
|---|---|---|
| As it is | 67, 91, 107, 114 | |
| Threads collect ten times as often (`generic_collect`) | Up to 114 within five minutes | No gain. Branch `check-collect` |
| The logs' and the main loop's idle threads end after 0.1 s | 70, 78, 81, 86, 87 | Nine threads stayed, probably the usage loop's. Branch `check-threads` changes that loop in place of the main one |

We merged neither. The second saves some 30 MB, but starts threads all the time, and tokio panics if a pool that has none can't start one. Its cost in CPU was not measured.
A trial of six variants on six control nodes of one cluster told nothing, as their shards' loads differed twofold.

### With only invokes and logs

Sixteen tenants made 31 invokes a second that each printed a line, and read their logs every 20 s. The profiler found 4.2 MB alive at the start and 4.9 MB after half an hour, when that node held 158 MB. So nothing leaks.
Figures are anonymous MB, from one run each on a busy machine, with one or two control nodes.

| | 5 min | 20 min | 40 min |
|---|---|---|---|
| As it was | 98, 99 | 155, 169 | 169, 187 |
| No delay before a purge | 77 | | |
| That, collecting 100 times as often, and keeping no full pages | 60 | | |
| That, with each thread trimming its own heap as it works, and semaphores for bursts | 55 | 66 | |
| **That, with one pool of 16 threads for logs and usage in place of the semaphores** | 37, 42 | 46, 47 | 47, 49 at 35 min |

*A wrong guess:* that a semaphore of four keeps a pool to four threads. The logs' pool reached 27, probably because a thread that has given its result is not yet idle when the next job comes.

Reads of logs now use at most six cores of a node. What all this costs in CPU was not measured, and no test guards it but the soak's `nothing_leaks`.

### An hour

The same load, with a deploy for each tenant every two minutes, ran for 65 minutes on two control nodes: 121,000 invokes, of which none failed. The machine's load was 25 to 200. It is one run, with no faults, of the program before backups had logs.

| Minute | 5 | 10 | 20 | 30 | 40 | 50 | 60 | 65 |
|---|---|---|---|---|---|---|---|---|
| Anonymous MB | 25, 30 | 29, 34 | 32, 37 | 33, 39 | 35, 40 | 36, 41 | 36, 43 | 36, 44 |

The two grew by 1 and 4 MB in the last 25 minutes, where the first soak's grew by over 1 MB a minute.
