# Three copies without consensus

**Problem.** Events and code must survive any one machine, including one that returns with an old disk, and accepting
must not stall when a store dies. Research before we began had shown that JetStream's own replication loses confirmed
messages to an old disk and to a flipped bit, and that its election takes 4 to 9 s, hard-coded.

## Options

1. **JetStream's Raft**, three replicas, behind a start gate that finds the stale disk.
2. **Independent servers.** The client writes to all three and waits for two. Readers take the union. We repair.

Both were measured by `cargo run --release -p store --example replication` at commit 0964158: three servers on one
shared disk, `sync_interval: always`, 1 KiB events, closed loops. The 32-core machine was busy with other work, more
so in the third run, so read the speeds as rough. Each cell has all three runs.

| | Raft | Independent |
|---|---|---|
| One writer, p50 | 1.4, 1.3, 1.6 ms | 0.7, 0.8, 0.9 ms |
| 256 writers, one event a message | 46,000, 36,000, 34,000 /s | 2,800, 3,100, 530 /s |
| 4 writers, 64 events a message | 109,000, 35,000, 82,000 /s | 88,000, 91,000, 31,000 /s |
| Longest wait when a server (the leader) is killed | 8.2, 6.6, 7.1 s | 24, 31, 33 ms |
| Of 10 confirmed events, left after an old disk | 0, 0, 0 | 10, 10, 10 |

The old-disk case: C is down; ten events go to A and B; both die; B returns with an earlier disk, beside C; then A
returns. Raft ran without a gate here. With one it would wait for A, refusing events meanwhile.

## Choice

Independent servers. What we store is immutable and has no order that matters, so it needs copies and not agreement.
With no vote there is no vote for an old disk to spoil, so NATS needs no gate and no bootstrap, and a cluster starts
with any two stores. The gate that Raft needed was only a proposal, with a known hole, and would not have helped with the
flipped bit or the election.

**What it costs.** Raft is over ten times faster with one event a message, because it shares syncs and a lone stream
syncs each message. So we must batch, and then JetStream's work queues, acknowledgements and redelivery are of no use to
us: see [event-queue.md](event-queue.md). Repair is ours too.

## What went wrong on the way

- **A reconnect can change the disk.** The client library reconnects by itself and sends what it had buffered. A trim
  up to position 900, meant for one disk, could land on an older one where those positions are new events. Seen while
  designing, not in a test. A connection is now a `Session` that is never remade, and positions die with it.
- **A full disk is for ever.** We assumed that writes would work again once there was room. In nats-server 2.15 one
  failed write makes a stream refuse everything, deletions too, until it is opened again. `Warden` now turns new data
  away before the disk is full, and has the server reopen its streams if a write fails anyway. The test failed three
  times more before that worked: a reload can't drop `sync_interval`, does not remove a subject mapping, and refuses
  to map `code.>` to a plain subject.
- **A server that had just come back counted as down**, for the 100 ms until we dialled again. When a second died in
  that moment, an event was refused though two stores were up. The old-disk test met this in one of its first few runs.
  A write now waits for a server to connect.
- **A cut outlasts itself.** The audit had four events refused with one store down, just after another's cut had healed.
  We dropped one server's packets with `nft`, healed the cut, killed a second server and offered an event. There were two
  causes. After a short cut TCP is still backing off, so the session dies of unanswered pings *after* the cut, with the
  write inside it. After a long one the dial in progress waits out its second, as a lost SYN is not repeated sooner.
  Now a write goes on in the next session (a batch or a chunk stored twice is harmless), and a new SYN leaves every 100 ms.

  | Cut, s | 0.2 | 1 | 1.6 | 2 | 2.5 | 3.1 | 3.5 | 4.2 | 7 |
  |---|---|---|---|---|---|---|---|---|---|
  | Before: stored after, ms | 4 | 465 | 1,505 | refused | refused | refused | 665 | refused | 485 |
  | Now | 10 | 452 | 1,546 | 1,058 | 582 | 75 | 71 | 65 | 75 |

  The 1.5 s is TCP's back-off. Quicker pings would shorten it, but would also end sessions that are only busy with code.
- **The server answers "not found" for a message that it can't read**, which looks like the end of the log. We found
  this in its source. Readers step over such a position, and the batch is repaired like a missing one.
- **Permissions don't cover reply subjects.** A worker may only fetch code and add logs, yet by naming
  `code.TENANT.HASH.0` as the place for a reply it could make every server overwrite that code with an acknowledgement.
  We thought of it on rereading the permissions, and a test destroyed a function at the first try. Workers now have a
  NATS account of their own, into which those two services are imported.
- **Logs came back out of order** after a retry, because each batch was stamped anew. A function's batches are now
  written one after another.

Logs are written to two servers but not synced, and not repaired: that survives one failure, and keeps their syncs out
of the way of events.
