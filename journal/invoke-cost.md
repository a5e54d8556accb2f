# Trimming an invoke

**The problem.** Half a million invokes a second fit 32 cores, with a little slack, only at about 58 µs each. We stood at 69,
generator included ([region](region.md)). We gained about 5%, and **did not get there.**

Unless it says otherwise, a figure is from a busy 32-core Intel machine, with the variants running *at the same time* on the same
12 cores. Two such runs agree within about 2%, where two in a row can differ by 20%. Some were overloaded by the machine's other
work, which raises every cost; those are marked. The command, at scales of 0.06 to 0.15 and windows of 1 to 3 ms:

```sh
lanternfish-lab run region --cases region --scale 0.15 --rate 50000 --stretch 0.2 --threads 1 \
    --set frontend_threads=1 --set batch_window_us=3000 --batch-window-us 3000
```

## Where the front-end's time goes

| `h2`, `hyper`, `http` | Kernel | Our own code | tokio's tasks, timers and channels | Copying and the like | Allocating | Signatures | Maps, JSON |
|---|---|---|---|---|---|---|---|
| 28% | 17% | 13% | 14% | 12% | 7% | 5% | 5% |

That is with all 40,000 tenants. Apart from `memmove` and `malloc`, no function has 3%. Those near the top are mostly the first
to touch something that has waited through a run, so we take their cost to be misses of the cache. The machine has no
performance counters to confirm it.

## What paid

- **Tasks are used again** (`2995628`, [`tasks.rs`](../crates/wire/src/tasks.rs)). Spawning and unlinking tasks was 4 to 7% of
  the front-end, the worker and the generator. The task that finished last now takes the next future. We hoped for all of that, and got
  2 to 3%: part of it moved to whatever touches the task first.
- **Three small things, measured only together.** A run's ending reaches its call through a map, not a channel of its own
  (`7c9df4f`). An invoke lets go of its account before it waits (`ab9035c`). And the lab's stand-ins, which are no part of the
  platform, copy and escape less (`6b54e22`).

| CPU, µs: front-end, worker, generator | Before (`8c5ea26`) | Tasks | All four |
|---|---|---|---|
| 40,000 a second | 36.7, 28.8, 15.6 | 35.7, 27.7, 15.1 | |
| 24,000 a second | 34.4, 20.9, 14.4 | 33.1, 20.1, 13.6 | 33.5, 19.3, 14.0 |
| again | 30.2, 18.6, 14.1 | 29.6, 18.5, 12.5 | 29.4, 17.8, 12.1 |
| again, overloaded | 33.9, 17.7, 15.7 | 27.9, 14.7, 11.4 | 30.8, 14.3, 11.8 |
| 50,000 a second | 24.6, 13.0, 10.2 | | 23.2, 11.8, 10.2 |
| again, overloaded at times | 31.1, 14.4, 12.4 | | 25.7, 12.7, 10.8 |
| again, overloaded at times | 35.4, 16.4, 14.3 | | 28.6, 14.5, 12.1 |

Trust the calm rows: 3 to 6% of the total. **We have no such comparison at full size.** In all six runs of the one that we tried, the
machine's cores waited 500 to 870 s for their host's, and neither commit finished in the time that we had allowed.

## What did not

| Tried | Why we expected a gain | Result |
|---|---|---|
| jemalloc again, with huge pages; tcmalloc | They hand back the block freed last, and we suspected that the first try had lacked huge pages | Front-end 36.1 and 38.6 µs, against mimalloc's 34.8 |
| Looking at sockets every 4,096 tasks, not 61 | A look in mid-lap should break up a window's batch | 32.9 against 32.6 |
| Reno in place of BBR on links | Less to do for each packet, and no pacing | 32.1 against 32.6. In turns on one partition, a lease's median was 300 to 350 µs with either |
| Fat linking with one unit of code | | A real 3 to 4%, in three pairs of three. But it [takes minutes more to build](region.md#from-286000-a-second-upwards), so it is not the default |

To have the last, build with `CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`.

We did not write an HTTP/2 server of our own. It is the one large part left, but it faces strangers, and `h2` has already met their attacks.

## Half a million, with other settings

`ab9035c` on a quiet 32-core AMD EPYC, offered 500,000 a second for 12 s after a rise of four. One run each, in this order.

| Window, ms | Threads: front-ends, generator | Served a second | Failed | Added p50 / p99, ms | CPU, µs: front-end, worker, placement, generator |
|---|---|---|---|---|---|
| 1 | 16, 8 | 294,000 | 26%, and **86 late answers** | 3,795 / infinite | 54, 15, 7, 24 |
| **3** | **16, 8** | **487,000** | 0 | 92 / 554 | 31, 10, 5, 12 |
| 3 | 20, 6 | 470,000 | 0 | 472 / 2,164 | 35, 10, 5, 12 |
| 1 | 20, 8 | 466,000 | 1% | 678 / infinite | 36, 10, 6, 13 |
| 6 | 18, 6 | Not finished in the 110 s allowed | | | |
| 2 | 24, 6 | 435,000 | 0 | 694 / 4,306 | 37, 11, 6, 13 |

Sixteen threads at 31 µs can serve only 510,000, so we expected more threads to help. They hurt: the machine is full too, and
each thread has links and caches of its own. And the further behind a front-end falls, the more an invoke costs it, so near the
limit a stumble feeds itself. The first row is such a collapse, from before we [shed sooner](region.md#shedding-sooner); an older
commit once served 496,000 with the same settings.

## The other misses

**Growth.** At 200 invokes a second, the workers and placement of 3,000 hosts use 0.35 of a core. Over a fifth of that is the owners'
tick, which sweeps seats and compares rosters. Heartbeats are only part of the rest, so one for each machine would save less than 0.27 of a core.
We changed neither.

**Memory.** Placement held 121 MB with 180,000 sandboxes and 244 MB with 1.2 million, catalog apart. So one more costs about 120 bytes,
and the rest of the reported figure is the processes' fixed part. That figure was 208 to 216 in the runs above, so it is still a miss.
