# The warm path

**The problem.** The target is CPU within 1.5 times that of an nginx proxy hop, and serial latency within twice. The
baseline stood at 5 and 2.6 times. We ended at 3.6 and 2.6 ([figures](../docs/performance.md#the-warm-path)).

*Quiet* below means a 32-core AMD EPYC virtual machine running `lanternfish-lab run warm --brief --stretch 0.5` on 8 of
its cores. Even there one build gave 218 to 258 µs from run to run, so a single run shows only large effects. For small
ones we ran the variants at the same time on a busy Intel machine (*paired*), which proved more repeatable.

## Where the time goes

We expected to find wasted system calls. `strace` showed next to none: a read and a write for each message. `perf` put a
quarter of the front-end and over half of the worker in the scheduler, waking and switching, and the rest was flat. With
everything on one core, where no wake-up crosses cores, a serial invoke still took 379 µs. The cost
is in the number of processes that an invoke visits, each with cold caches.

## What paid

| Change | Evidence | Commit |
|---|---|---|
| Wake each side of a sandbox's socket once | A Unix socket wakes a sleeping *reader* when its peer drains what it wrote. A ping-pong test counted 1.2 to 1.6 switches an exchange, and 1.0 without that. The worker now watches for reading only, and Python sleeps in `poll` | `b518caa`, `c4e73c6` |
| A shorter loop in Python | Paired, with the `poll`: 45 to 36 µs. A runtime that only echoes bytes took 21 | `c4e73c6` |
| Free a request's headers before waiting, and box its future | Paired, HTTP/2 with 6,000 in flight: the front-end went from 21 to 19 µs | `7c08ccd` |
| Large payloads as a link's cargo | They were encoded and decoded in single 6 MB copies, which stalled the thread. Small invokes' p99 beside them: 161 ms, then 21 to 114 in four runs | `bfcb1f9` |

Pipes would also have avoided the second wake-up, and were the first plan. They cost a descriptor for each sandbox, and
share a lock with the tenant.

## Designs tried against each other

The first three switches are in `21956e0`, and the bare servers in `c254771`.

| Design | Result | Kept |
|---|---|---|
| Write each message at once, unbatched | Quiet: 301 µs against 218–258 | Batching |
| Spin for 150 µs before sleeping | Quiet: serial p50 *rose* from 443–580 to 784 µs, and to 742 on 32 cores. Probably the spinner holds the core on which the kernel wakes its peer | Sleeping |
| Watch the sandbox's socket for writing too | Quiet: 247 and 266 µs, the worker's part 52 and 54 against 45–53. Within the noise | Reading only, for the switch counts |
| Work stealing, in a bare hyper server | Quiet: HTTP/1.1 12.9–15.5 µs against 13.1–13.6; HTTP/2 11.9–12.5 against 5.7–5.9 | A thread for each core |
| io_uring, in a bare C server | Quiet: 7.7 and 10.0 µs against epoll's 7.9 and 8.0. The cost is TCP and waking, not entering the kernel | epoll |
| Each worker and its sandboxes on one core (`taskset`) | Quiet: the worker fell from 45 to 33 µs, the front-end rose from 52 to 65, the total was 227. And a host would have one core | Unpinned |
| `SCHED_BATCH` for sandboxes, event loops or both (`chrt`) | One paired test showed 9% for the loops. Ten shuffled rounds showed none: 108, 112 and 108 against 109 | Default |
| No CPU cgroup for each sandbox; no pressure accounting | Five rounds each: 147 and 165 against 159, with runs from 131 to 189 | Fairness |
| Half or twice as many threads and workers | Quiet: 248 and 247 µs | |
| Link-time optimization | Fat: 220 and 222 µs, for a build of five minutes on 32 cores. Thin, paired: 3% of the front-end | Neither |

**A mistake.** To keep one link's backlog from hogging a thread, we made links yield after every 64 KiB. Under overload
HTTP/2 then admitted megabytes of new work in each lap while the links finished 64 KiB of old, and the front-end collapsed.
The region scenario found it, and `067cc9e` limited yielding to cargo.

## Not built

**One heartbeat for a machine's hosts.** A worker's heartbeats already leave in one write. With 25 hosts to a worker an
idle host costs 0.05% of a core, placement included, so there is little to save.

**Leases fetched ahead** would remove two of the eight wake-ups, which should bring the serial median near its target, and
a network round trip. They save no CPU, and do nothing for the rarely called functions that set p99. To stay exact, a
spare lease needs a use-by time; every change's acknowledgement must wait that long; and a pool's spares must be recalled
before anyone gets a 429. That is a change to the protocol and to its proof. It is the next thing to try for latency.

**Node** costs 2.8 times what Python does at the peak, though little more in series. We suspect that 256 new sandboxes, with a
few hundred invokes each, never warm their compiler; we have not checked. It also still sleeps in `read`.
