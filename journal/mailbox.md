# The mailbox

**The problem.** Since [a much-watched socket stalled the worker](bugs/watched_socket_stalls_worker.md), init has copied every event and reply. That is two more
wake-ups and eight more system calls for each invoke, and it had halved the peak rate.

**The decision.** Small events and replies of Python and Node pass through 16 KiB of shared memory. The worker wakes a futex. The runtime writes to an eventfd,
which the worker watches and never reads. `runtimes/README.md` has the layout. Init's copier stays, for output, large messages, streams, extensions, other runtimes,
and events that may be late. Python's own reading and writing of the socket went: both runtimes now share `native/channel.c`.

## Keeping the copier's protections

| A tenant could | So |
|---|---|
| Make the worker walk its epoll watches | A futex has none, and the eventfd's are walked by whoever writes it. The worker closes it after the sandbox's death, off its loop |
| Truncate the file, so that the worker gets `SIGBUS` | The worker seals its size before anyone else has it |
| Punch a hole, and starve the process that does so, so that the worker sleeps in a page fault | The worker maps every page first. The runtime maps the file and adds `F_SEAL_FUTURE_WRITE`. The worker then checks the seal, and its own page table, before it touches anything |
| Never seal it, and hold up the worker's `munmap` in the same way | Such a mapping stays until all that could have the file are dead, which for a clone is its family. A family may leave 32 |
| Change a reply while it is parsed | The worker parses a copy, which must be one whole result or error with the event's token |
| Leave a dead clone's file with its family, and hold the kernel's lock on its mappings while the worker unmaps it | [The worker first takes a lease](bugs/dead_clones_mailbox_can_delay_worker.md), or else keeps the mapping in the same way |
| Ring for ever | A ring without a reply ends the sandbox, even if it never accepted its mailbox |
| Leave the memory with its template, uncharged | Init allocates the pages, so the kernel charges the tenant for as long as they exist |
| Claim that an event came late, to earn another run | There is no such reply. A runtime drops a late event in silence, and the run ends as any that is out of time. An event for a frozen sandbox, or with under 200 ms left, goes through init, which can prove a refusal |

Output must reach the worker before its run's reply. Init now peeks at the output, and takes it only once it has passed it on. So an empty socket tells the runtime
that it may ring. Otherwise it replies through init, as before.

A forked child at first forgot the mailbox, so that two processes could not take one event. If only the child returned from the handler, it then waited on the socket for ever. Now the first
process to reply keeps the mailbox, by a counter in a page that is mapped at the first fork.

| Not built | Why |
|---|---|
| Handing the mailbox over as a sandbox starts | Every start would pay, in two handshakes, and a primed template would have to be kept from it. Descriptors travel with the second and third events instead |
| The worker allocates the pages, and counts them as the sandbox's | It saves a step, but a clone could leave them with its template after that count had ended |
| Init publishes how much output it has passed on | Init would need a mapping of its own. Peeking costs only those that print |
| Output through the mailbox too | Lines of child processes and native code would lose their order against the runtime's |

## What it gained

`lanternfish-lab run warm --stretch 0.3` on a quiet 32-core EPYC, with temporary switches, in three alternating rounds. The machine's own speed drifted by a third.
Each figure is all of the cluster's CPU for an invoke at the peak, in µs.

| | Through init | Mailbox |
|---|---|---|
| Python | 415, 304, 280 | 209, 217, 225, with the usual time slice. The runs with no switch at all failed, for want of nginx |
| of which the sandbox | 177, 132, 117 | 65, 69, 72 |
| Node | 468, 508, 536 | 315, 376, 399 |
| Python that prints | 399, 384, 401 | 369, 411, 391 |
| Thirty functions at 2,000 a second, one run | 1,573, with a median wait of 1,461 µs | 1,424, and 1,237 |

**A handler that prints gains nothing that we can measure.** Its output is still in the socket when it returns, so its reply goes through init.

**A wrong guess.** The prototype had cut the serial median by a fifth, on a busy machine. On the quiet one it stayed within the noise: 719, 597 and 560 µs
against 592, 558 and 552 for Python, and 542, 650 and 627 against 559, 651 and 519 for Node.

**The targets are probably still missed.** No quiet run has both the mailbox and nginx. Another, just before the mailbox, had nginx at 53 to 58 µs and its median at 171 to 180,
which would put us near 4 and 3.2 hops. Small invokes' p99 beside 6 MB echoes was 18, 26 and 15 ms there, and neither of those functions uses the mailbox.
On two cores of a busy machine, e917dc1 cost 1,102 and 862 µs, in turns with 328 and 1,121 for the mailbox, which shows only that such runs can't be compared.

## The worker's other mechanisms

With the mailbox, in the same rounds. The last column divides by the front-end's part, to cancel the drift.

| | CPU, µs | In front-ends | |
|---|---|---|---|
| Run queues and the cork, as above | 209, 217, 225 | 3.7, 3.7, 3.6 | |
| No run queues | 304, 222, 223 | 4.8, 4.6, 4.3 | They stay |
| No cork, which also costs the front-end | 247, 216, 222 | 3.8, 3.8, 3.7 | It stays, though its gain is near the noise |
| Four brief runs for each core, not two | 229, 185, 202 | 4.0, 3.6, 3.9 | No clear gain |

## Where the worker's loop spends the rest

From `perf`, with the mailbox, at `--scale 0.25` on a busy machine.

| | One client, then the peak | Thirty functions |
|---|---|---|
| Waking the runtime | 20% | |
| **Opening cgroups' files** | **12%** | **17%** |
| Reading them | 3% | 4% |
| Links' sockets, and `epoll_wait` | 11% | 10% |
| tokio and futures | 8% | |
| Allocating | 6% | |

So files of figures now stay open while they are being read, in a cache of fixed size (`linux/src/cgroup/open_files.rs`), which serves the worker's other threads too.
A descriptor for each sandbox would have cost every seat one, busy or not. **The cache's own gain has not been measured on a quiet machine.** With 312 slots, half of the
readings for thirty functions missed, and the profile showed no gain, so it now has six times as many under the same limit. Not reading the count of OOM kills at all
took the worker from 431 to 356 µs with thirty functions (quiet, one run each), which is the most that the cache can save on that file.

**We did not build a slab of calls.** Tasks are already used again, and a warm run has a channel only while it waits in a run queue. All of tokio is 8% of the worker,
which is a quarter of the whole, so a slab could save 2% at most. [One was built later](slab-of-calls.md).

**Idle sandboxes are still sampled** for their first minute, 250 times a second at most for a whole worker. That is how one that spins between invokes gets frozen.
The thread was 0.3% of all samples at the peak, and 1.2% with thirty functions.

**Idle etcd and NATS count too.** With their clients they were a fifth of all samples in the first profile, and over a third in the second. That share falls as the scale rises.
