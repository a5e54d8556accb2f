# Batching that adapts by itself

**The decision.** Each link measures its round trip, and spaces its writes out while they queue
([`batching.rs`](../crates/wire/src/batching.rs)). There is no setting. `batch_window_us` is still accepted, and ignored.

**The problem.** In a large cluster a link carries a message every few milliseconds, so each message is a packet and a wake-up.
On 73 machines the network [gave way](region.md#a-million-a-second-on-73-machines) before any thread of ours did. The remedy was a fixed
window of 5 ms in every event loop. An operator had to know when to set it, and it then delayed every invoke at every load. We had
written that a node can't see that the network is what is full. It can: the round trip grows.

**How it works.** At most every 10 ms a batch carries a timestamp, and an echo of the peer's last one, as in TCP. The echo is moved on by
the time for which it was held, so batching is not mistaken for delay and can't feed itself. No packet is added. The *queueing delay* is the least of the last
four round trips, less the least of the last two minutes. From 1 ms of it, the link leaves twice that between writes, and at most 5 ms.

- The round trip ends when the peer *reads* the message, so a busy peer gets larger batches too.
- A thread's interval is at most 100 µs for each link that it has. So a cluster of a few nodes never waits, however busy it is.
- A batch of 32 KiB leaves at once, and so does the first message after a pause.
- Order on a link is unchanged, and the protocol already tolerates any delay. The simulation's links lag by far more than this.

## Options

| Option | Verdict |
|---|---|
| A fixed window in which the whole loop sleeps | Built before, and now removed. It saves the most CPU, and doubles the median wait |
| The same sleep, with a length that follows the round trip | Not built. A loop that sleeps reads its echoes late, so it would measure its own window and hold it there. It would also delay a worker's talk with its sandboxes |
| Nagle's algorithm | Not built. It waits a whole round trip on a network that is only distant, and 40 ms when it meets a delayed acknowledgement |
| A fixed budget of packets for each thread | Not built. It would slow a good network as much as a bad one |
| **Spacing each link's writes by its queueing delay** | Kept |

We compared them on ten virtual machines of four cores, with simulated sandboxes. One front-end of four threads served 40,000 invokes a second
through 24 workers and 12 placement nodes, which is its share of the whole region. Each row is one run, and some machines lost up to half of their CPU to other guests.

| | Front-end's packets a second, in and out | Added p50 / p99, ms | Round trip's p99, ms | CPU, µs: front-end, worker, placement |
|---|---|---|---|---|
| No batching | 157,000 | 17 / 57 | 25 | 35, 85, 42 |
| A fixed window of 5 ms | 68,000 | 35 / 73 | 25 | 36, 40, 21 |
| Adaptive | 96,000 | 23 / 63 | 10 | 38, 84, 43 |
| [Shared links](link-count.md), no batching | 66,000 | 26 / 102 | 25 | 36, 79, 40 |
| Shared links, adaptive | 52,000 | 18 / 44 | 10 | 35, 68, 38 |

This network was not yet full without batching, so the table shows what adaptive batching costs, and not what it rescues. It saves packets, but
**it does not save the CPU that the window did,** since a loop still wakes for every timer and packet.

## Wrong guesses

- Those runs began to wait at a third of a millisecond of delay. On one busy machine that is ordinary scheduling noise, and leases
  then seemed to have a longer tail, so the threshold is now 1 ms.
- We took a tunnel's limit to be about 65,000 packets a second, from its CPU at lower rates. It batches too, and carried 157,000.

The lab's generator keeps its own `--batch-window-us`. It stands for many clients on a few machines, and its delay counts against the platform.
