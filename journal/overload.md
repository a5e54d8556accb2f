# Overload

**The decision now.** Every busy thread shares its time among tenants with a fair queue, and the excess waits where it costs
least, before anything is refused. A front-end holds back HTTP/1.1 by delaying the one request that a connection has, and HTTP/2 by
leaving its bytes unparsed; a connection whose bytes are too old gets a GOAWAY. Each caller has a fixed window of acquires at an
owner, and refuses its own excess. [docs/overload.md](../docs/overload.md) has the rules, and
[performance.md](performance-before-0.2.0.md#overload) the results.

## Late answers

**The problem.** The lab's `overload` and `region` both reported violations. Once the lab saved them, every one was of the same kind: an answer that came
over a second after the timeout, or never. None was wrong. There were four causes in the system, and [one in the lab](region.md#the-violations-were-late-answers).

| Where a request waited without a deadline | How we knew | Now |
|---|---|---|
| On a new connection. They took their turns as one party, newest first, so beside 50 busy tenants the oldest starved | All 1,821 violations of a run on a quiet machine were in `frontend_even_http1`, and were sent in the flood's first tenth of a second | That queue is gone. New connections are read in order, with up to half of the thread, and one that has waited 1.8 s gets a fixed 503 or GOAWAY |
| Unread, on an HTTP/1.1 connection whose last request had been refused | By reading | That queue is gone too. Every request is read at once, and waits where it can be refused |
| On an HTTP/2 connection that had shown no signature yet, which was never shed; or in the kernel, undated, when the read queue's memory was used up | By reading | A connection's first request needs no turn, and it is shed like any other. Bytes that were left in the kernel are dated from then |
| In a caller's acquire window. It admitted on an estimate, and a tenant that others kept overtaking then waited for its whole timeout | In `owner_http2`, the late invokes had waited 0.3 to 1.4 s for a GOAWAY, and then about 3 s at the next front-end | The window refuses what has waited 2 s or half its timeout. There and at the owner, a tenant's expired acquires no longer cost it a turn each |

**How soon to send a GOAWAY** is a trade. A client sends the refused requests again with a new timeout, so the wait should be short. We tried 0.3 s and 0.7 s for all
connections. But a connection that is shed is reopened, and with 400 of them that took the whole of half a core: iterations lasted 40 to 50 ms, goodput fell
as low as 18%, and hundreds of other tenants' invokes failed. So the limit is 5 ms for each connection that waits, between 0.5 and 1.8 s. A connection must be
overdue at two read-aheads in a row, so that a pause of the thread does not shed a quiet one.

We also tried taking 64 new connections in each iteration, whatever the thread's speed. On a starved thread that left little for anything else, so the number follows its budget.

Leaving the rest in the kernel's backlog was a mistake too: on a starved front-end they waited there for over ten seconds. They now wait where they are dated.

**Results.** `lanternfish-lab run overload` at its defaults, on 10 cores of a 32-core EPYC virtual machine whose load average was about 80, had no violation and no failure of another tenant.
Goodput was 51 to 67% in the front-end's HTTP/2 cases and `owner_http2`, and other tenants' p99 was 0.2 to 1.2 s. That is one run, and it was not made alternately with the old code.

**What remains.** The lab sends a request that a GOAWAY refused to the next front-end, and the checker adds up the waits. When the generator and four front-ends shared five
cores, `owner_http2` had 58,000 and 176,000 violations, against 60,000 and 193,000 before. (That was before new connections were refused.) We take them to be
sums of up to four refusals, each of which was in time, but did not check that in those runs. No limit that we tried prevents this and also spares a thread with hundreds of connections.
In `region` [we did check](region.md#the-violations-were-late-answers), and the largest cause was another.

### A quiet tenant's new connection

**The problem.** `test_overload` failed on busy machines, and on a quiet one other tenants' p99 in `frontend_http1` was 490 to 670 ms, against under 100 with HTTP/2.
A client whose one connection is in use opens another, and that waited behind the flood's 800. On a tenth of a busy core, reading those took half of the timeout, so the invoke was refused.

**The change.** The thread peeks at each waiting connection's key ID, and tenants take turns ([`accept_queue.rs`](../crates/frontend/src/admission/accept_queue.rs)).
The ID is unchecked, so it is charged nothing else: a forger only shares a queue with its victim, as all did before. Made-up IDs share one queue with TLS and HTTP/2, **which gain nothing against a flood of their own kind.**

| `test_overload`, one run after another | Load average | Other tenants' p99 in `frontend_http1`, ms |
|---|---|---|
| In order of arrival | 105 to 211 | 17 failed; 1,267; 1,511; 5 failed |
| Tenants take turns | 82 to 124 | 335, 377, 389, 457, 475 |

We did not build two others. Giving new connections the whole thread could at best halve the wait, and would let strangers stop tenants that are connected.
Turns by address would not tell apart the clients of one load balancer.

### After a connection is shed

The HTTP/2 server never sees the frames that a shed drops, and we had missed three consequences.

| What went wrong | How we knew | Now |
|---|---|---|
| The dropped bytes were read into the server's buffer, which they never made grow. Its spare room was sometimes 8 to 15 bytes, so megabytes were drained that many at a time | In a starved `region`, the three slowest connections had that little room, and their last GOAWAY came 15 to 19 s after the shed. Up to 8,192 requests waited on each | A shed connection is read 16 KiB at a time |
| The server names the last stream only when the client has acknowledged a ping, and that acknowledgement is behind the flood | With the first fix alone, that still took up to 9 s | We write that GOAWAY ourselves, straight after the ping |
| Dropped DATA frames used up the connection's flow-control window for good, so uploads that had been taken could not finish | With 3 MB invokes, two connections of three ended with a window of 0, and none of their taken invokes was answered | We write a WINDOW_UPDATE for the dropped bytes |

We first tried handing the server a forged acknowledgement. It then closed while the client was still sending, and three requests ended in a broken pipe. It also
depended on the private payload of `h2`'s ping. With a GOAWAY of our own, the server still waits for the real one before it closes.
Letting the server see the dropped DATA would not do either: DATA on a stream that was never opened is an error of the whole connection.

Two resets were fixed with these, since a reset leaves a client not knowing whether its invokes ran. A connection that was refused unread was closed at once, and one client saw a reset in place of the GOAWAY;
it now lingers for up to 2 s. And a front-end that got SIGTERM during a pause could see the signal before its backlog, and reset all of that; it now accepts until the kernel has no more.

**This did not cure `owner_http2` on a starved machine.** With these changes, `run overload` on 8 shared cores, at a load average of up to 163, had 23,801 violations in that case, 208 in
`owner_even_http2`, and none in the others. We then ran `--cases owner_http2` alternately with the front-end before and after them, while the load fell. The new code was better in one pair and worse in two, and the load varied too much to tell a gain from a loss.

| Load average | Violations before | After |
|---|---|---|
| 149, 130 | 289,862 | 92,439 |
| 94, 86 | 30 | 391 |
| 85, 79 | 33 | 3,711 |
| 56, 44 | 0 | 0 |

## Five times capacity

**The problem.** [The first design](#the-first-design-refusing-what-had-queued) refused what had waited too long. A refusal costs a
front-end half an invoke, so a thread that serves *g* of its peak while it refuses the rest of five times that needs
*g* + (5 − *g*) / 2 of its time: over twice what it has, even if it serves nothing. It also shared by connection and not by tenant, ignored
HTTP/1.1, and let an owner refuse all tenants alike.

The figures below are single runs of `lanternfish-lab run overload`, with floods of 4 to 6 s, on 16 cores of a 32-core AMD EPYC virtual
machine whose other cores were busy.

### The front-end

Backpressure alone keeps the goodput, but not the promise. An HTTP/2 client may have 8,192 requests on each connection, so a few
dozen connections hold many seconds of work. It would all be served late, and the flood would outlast its end. We needed a refusal
that costs next to nothing. These were weighed on paper:

| Option | Why not |
|---|---|
| Allow fewer streams on a connection | A sale needs 20,000 at once. The limit can't be changed on an open connection with `h2`, and clients answer it by opening more |
| Write a canned 503, without decoding the request | HPACK is stateful: a header block that is skipped corrupts every later one |
| Leave the bytes in the kernel | Most wait in the client's buffers, so we can't tell how old they are |
| **GOAWAY, and drop the frames of the streams that it refuses** | Chosen. The connection takes no more requests, so HPACK's state no longer matters. Envoy sheds HTTP/2 with GOAWAY too |

Dropping frames needs only their nine-byte headers. Following those also counts requests exactly, before they are parsed, which replaced
two guesses: the size of a connection's requests, and a slow start for new connections. The turns for TLS handshakes became entries
in the same queue. So one scheduler does the work of three mechanisms.

For HTTP/1.1 the request waits, and not the read. That costs a parse before the wait, but then the tenant is known, even on a new connection
or one that a load balancer shares.

What we got wrong, with a quarter of a core:

- **A fixed budget of 256 invokes an iteration** was 35 ms on so slow a thread, and an invoke needs about ten iterations. Other tenants'
  p99 was 456 ms. With a budget that follows a target of 4 ms it was 108.
- **A new HTTP/2 connection waited for a full turn as a stranger,** behind 400 others and behind what was left of those that had been
  shed. Answers came after 5 s, and 99,000 were late. A stranger's turn is now one request, and closing connections have their own queue.
- **Accepting 4,000 connections at once stalled the thread for 0.8 s.** New connections now take turns too, newest first, since nothing
  else tells a quiet client's from a flood's.
- **Connections that began together were shed together,** and reopened together. Their limits now have jitter.

### The owner

We built two designs. Both read every link promptly, and serve acquires from a queue that is fair among tenants.

| With 0.1 cores | Goodput | Other tenants' p99 |
|---|---|---|
| The owner sheds what has waited 200 ms, and callers then throttle that tenant to what is served, as in Google's SRE book (18d35c9) | 20%, 36%, 46% | 670 ms; in two runs thousands failed |
| Each caller has a window of 2,048 acquires, and queues and refuses the rest itself | 81% | 264 ms |
| **The same, with the corrections below** | See [performance.md](performance-before-0.2.0.md#overload) | |

**We expected the throttle to win,** because it does nothing until there is an overload, and so can't harm a takeover or a sale. But we had
guessed that reading an acquire costs a tenth of granting it, and it is about a third. By the time that an acquire has waited 200 ms the owner
does nothing but read, and a third of its profile was page faults and copying for the queue. Each time the throttle lapsed, that began again.
A window has no such onset. It is the design that we had rejected before, on the ground that a caller can't tell a slow owner from
acquires that wait on purpose. The owner now tells it, with `Held`.

The comparison is not quite even, because the window came together with a bound on failed searches for a seat. On a full cell each of a
flood's acquires had scanned every sandbox of four hosts.

Two corrections followed. One caller's whole window can wait behind another's, so a quiet tenant may overdraw a full window. We first had the
owner take callers in turn instead, and the simulation refused that (seed 2000000001): a later acquire overtook an earlier one of the same
tenant, which then got a false 429.
And the [wait for a warm sandbox after a backlog](failover.md) now applies only to tenants whose acquires were delayed: a flood had switched
it on for everybody, which added up to 300 ms.

That wait then made the owner collapse under an even flood. Waiting acquires are outside the window, so thousands piled up, and they all ran out
of time in one step, which spent 1.5 s on evictions. Except after a takeover, a version now has no more waiters than runs.

### The worker

A worker's input is already bounded, by its seats. It needed only the front-end's scheduler, so that one tenant's 1,500 invokes do not make an
iteration so long that heartbeats are late and the host is taken for dead. Before that and the window, goodput was 12 to 19%, and other tenants failed.

While its invokes wait, a flood leases every seat that its limit allows, and on a starved machine other tenants then found none.
So a pool may now lease only fifteen seats for each that is left. That costs a sale a sixteenth of a partition that is too small for it,
and nothing if it is the only tenant.

### What remains

- **A flood on real sandboxes starts hundreds of them,** since nothing tells it from a sale. On a small worker those starts took the seats and the CPU
  that other tenants' starts needed. A version whose runs are brief gains nothing from more sandboxes than cores, and the owner does not know that yet.
- **A request's wait is known only from when its bytes left the kernel.** When a front-end and its owner were both overloaded, some answers came late.
  One cause was that shedding a connection erased the wait of its last requests. Another may be sockets that fill between two reads, so those are now read sooner.

### Measuring it

The same front-end peaked at 15,000 or at 30,000 a second, depending on how busy the machine's other cores were; we take them to be
hardware threads of the same physical cores. A flood makes them busy and a closed loop does not, so goodput seemed to be as low as 40 to 50% of
the peak, while on a machine that was busy throughout it was 92%. Idle-priority spinners on every core did not remove the difference, so the final figures are taken without them.

## The first design: refusing what had queued

**The problem.** Offered 500,000 invokes a second, a few in a hundred over its peak, one machine served 140,000 and answered
190,334 late or never. An owner that lost 72% of its CPU failed 56% of its invokes. We had [shed load](region.md#shedding-or-not) at
the front-end, twice over, and had guessed at the rest.

**How we found the cause.** At full size everything is slow at once. So we ran a tenth of the region with each role pinned to cores
of its own, starved one role at a time, and read every node's counters each second. The machine was busy with other work, and
each figure below is one run unless it says otherwise.

```sh
lanternfish-lab run region --cases region --scale 0.1 --stretch 0.25 --seed 5 --threads 4 --set frontend_threads=1 --rate 110000
```

There were two collapses, and neither was gradual.

- *The front-end began more than it could finish.* Reading, checking a signature and asking for a lease are about 60% of an
  invoke's cost, and a thread did that for all that arrived. So at 1.7 times its capacity it finished nothing: in two seconds
  successes fell from 64,000 a second to 8,000. Shedding began a second later, with 170,000 invokes half done.
- *The owner answered questions that nobody was waiting for.* With 5% of a core it served 8,000 a second until its queue
  was as long as the timeout. From then on every lease came too late and was given back, and it served **none**.

### The owner

An owner that has not caught up with a caller's link for two seconds refuses that link's acquires, which costs it next to nothing,
until it has. From then on it waits only 200 ms, until it has refused nothing for two seconds. The caller answers 503.
With 18% of a core and 70,000 a second offered, it served 38,000 a second, steadily. That is about what so much CPU can grant.

A window of acquires at each caller would have kept the excess off the network too. We didn't build it, because a caller can't tell
a slow owner from its own slow thread, or from acquires that wait on purpose. The price of the simple rule is that it is blind to
tenants: in overload, all in the partition lose the same share.

### The front-end

Two threads, offered 110,000 a second:

| Design | Successes a second | Late or missing answers |
|---|---|---|
| Before (8949307): shed after a second of slow laps. Two runs | 25,600; 13,700 | 11; 84,856 |
| Begin 512 requests in a lap, and queue the others as tasks (f43acd0) | 1,500 | 590,348 |
| No queue: refuse what exceeds 512 in a lap, once a burst has passed 8,192 | 12,100 | 33 |
| The same, with 2,048 | 5,100 | 48,949 |
| Read each connection for its share of a lap, and queue the rest as bytes | 30,800 | 175,383 |
| And a window of 16 MiB. Two runs | 36,400; 45,300 | 54; 23,643 |
| **And a turn's length fixed when it begins (740e382), offered 130,000. Two runs** | **33,900; 37,900** | **0; 0** |
| The same, offered 170,000, on a quieter machine | 44,800 | 0 |

**We expected the queue of tasks to win, and it was the worst.** A request that `h2` has parsed is several kilobytes, and the
largest item in the profile was the kernel zeroing new pages for them. Slower laps made a longer queue, and a longer queue slower laps.
Refusing at once failed for a like reason: a thread that reads all that has arrived has laps of thousands of requests, which leave the
cache, and there a refusal took 17 µs. Nothing helps once a request has been parsed, so the limit must be on reading.

We had [put that off](region.md#shedding-or-not), because it hides the wait in the client's buffers. The answer is to go on emptying
the socket, into a queue of bytes that knows when each piece came. The delay is then exact,
counts against the timeout, and belongs to one connection, so a quiet neighbour never queues. Two simpler signs were rejected on
paper. "The socket has not been empty for a second" is also true of closed loops that are served well, and a kernel's buffer
is often too small to show 200 ms.

Two mistakes hid the wait again:

- HTTP/2's default window of 1 MiB held bodies back at the client while their headers ran ahead, looking fresh.
- A turn's length grew with the bytes that it read, so on a connection that had few requests under way it never ended. That is just the
  state of one whose requests are being refused: it swallowed its whole queue in one lap, and let all of it in.

**The peak rose too,** which we did not expect. Short laps stay in the cache, so a thread that falls behind no longer
gets slower for it. On 20 cores, at 0.6 of the region, closed loops peaked at 392,000 a second where they had at 308,000. Offered
330,000, the old code served 255,000 and the new 310,000; offered 450,000, the new served 297,000. No answer was late in those runs.
The command and seed that had collapsed on 32 cores of an EPYC served 498,000 a second on a Xeon's, and none failed. The fairest
comparison, [three turns each on one quiet machine](performance-before-0.2.0.md#on-one-machine), is less striking: the old code collapsed in one run and the new in none,
and when both hold they cost the same.

## The design as it stands

**Fair queueing.** A front-end or worker thread begins only as much work in each iteration of its event loop as takes about 4 ms
([`FairScheduler`](../crates/wire/src/fair_scheduler.rs)). The rest waits in a queue that serves all tenants equally, however many
connections they have. An owner [does the same](../crates/lease/src/overload.rs) with requests for leases.

**Backpressure before refusal.** Refusing a request costs a front-end half as much as serving it, and an owner a third. At five times
their capacity they would do nothing else. So the excess waits where it costs least: an HTTP/1.1 request on its connection, which can
bring no other meanwhile; HTTP/2 requests as bytes; and requests for leases at the front-end. Time in these queues counts against the
function's timeout. The front-end's three stages are in [`admission`](../crates/frontend/src/admission/mod.rs).

**GOAWAY** is HTTP/2's way to refuse many requests at once. It names the last stream that was processed, and
[clients may retry the later ones](https://www.rfc-editor.org/rfc/rfc9113#section-8.7) on a new connection. Many do so by themselves.
The front-end names that stream without waiting for a round trip, and returns the flow-control credit that the refused streams used, so that uploads under way can finish.
A new connection that is refused may go on sending for 2 s, so that its client sees the refusal and not a reset.

## Shorter iterations

These are single runs of `overload --stretch 0.3` on a quiet machine. The peak itself varied by half between them.

| An iteration's target | `frontend_http2`: goodput, others' p99 | `frontend_http1` |
|---|---|---|
| 2 ms | 84%, 38 ms | 64%, 134 ms |
| **4 ms** | 82%, 76 ms | 66%, 180 ms |
| 8 ms | 73%, 122 ms | 55%, 234 ms |
| 4 ms, with a flood of ten seconds | 66%, 73 ms | 71%, 184 ms |

Two milliseconds meets no further target. It would also halve the batches of every busy front-end and worker, whose cost we did not measure, so it stays at four.

In a profile of the HTTP/2 flood on a busy machine, copying and allocating were the largest items, at about a fifth: all of the excess is read into cold memory, to date it.
In the HTTP/1.1 flood, zeroing pages for its 2,000 new connections was 14%. The peak that it is compared with has 300 connections at most, which stay in the cache.

## With paced refusals, beside 0.1.0

Three alternating runs of `overload --stretch 0.3` on a quiet machine had no violation, and failed no other tenant's invoke.

| | e917dc1 | Now |
|---|---|---|
| `frontend_http2`: goodput a second, and its share of the peak | 21,000 (94%), 16,600 (77%), 14,800 (86%) | 28,900 (105%), 25,400 (70%), 26,200 (92%) |
| Others' p99, ms | 97, 149, 85 | 99, 104, 88 |
| `frontend_http1`: goodput | 9,700 (55%), 8,500 (50%), 8,600 (78%) | 8,800 (78%), 8,700 (62%), 8,600 (52%) |
| Others' p99, ms | 381, 604, 587 | 268, 280, 264 |

That last row was 180 to 196 ms in earlier runs of our own builds, on other machines. We don't know whether the machine or the code made the difference.
