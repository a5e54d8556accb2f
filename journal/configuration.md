# Configuration: how a change gets from a tenant to the data plane

Figures are from one 32-core machine that was shared and very busy (load 45 to 110), so they are upper bounds and
only large differences mean anything.

## One watch, and one key that orders a tenant's changes

**The problem.** Any number of control nodes serve at once, and a tenant's rules span its records: reservations must
fit the account, and an alias keeps its version alive. Comparing only the keys that a change writes would miss both.

A change is worked out on a snapshot and commits only if the tenant's own record has not been written since. Every
change rewrites that record, so a tenant's changes are serial and tenants never contend. A handler just edits a copy
of the account, and the store writes the difference. No lock was tried: etcd's are known to be unsafe when a holder
pauses.

A change that alters nothing still commits and waits for the owner. Otherwise a retry of a change that was saved but
never confirmed would be acknowledged at once, before any owner had it.

The mirror watches every key, not just ours. A write elsewhere also advances the revision, and a mirror that waits to
reach a revision would wait for an event that it had filtered out.

## A call that has ended must not land later

**The problem.** An `UpdateAlias` waited for the new version's sandboxes. Its client hung up, or its control node was paused and the
front-end answered 500. The tenant rolled back and was acknowledged, and then the first call was saved. The compare-and-swap did not
help, because a change is planned on the newest snapshot, however old its call is. The wait for sandboxes only made this easy to
see: an upload waits for its turn and its compiler, and any call can wait in a paused node's socket.

| Option | Why not |
|---|---|
| Cancel the call when its connection closes | A node that wakes from a pause, or is cut off, may commit before it learns of that |
| Give each call a deadline | It needs clocks that agree, and a client can hang up long before any deadline |
| Stamp the call with a revision, and refuse it if its resource has changed since | Concurrent calls on one function would fail. A later change that writes the same value leaves no difference to find, so each handler would have to name what it touches |
| **Ask the front-end before each commit whether the client still waits** | Chosen. It costs a change one more round trip on a connection that is already open |

The question comes after the snapshot is read. A yes shows that the call had not ended by then, so the snapshot holds nothing that was
sent after its end, and the compare-and-swap fails if the account has changed since. One place in `Control::transact` covers every
change to functions, keys, tenants and hosts. Only the bookkeeping for zips that were already stored is saved regardless.

A front-end knows only what reaches it: behind a load balancer that keeps a request open after its client has left, the call counts as
waiting. So does an HTTP/1.1 call that is followed by more bytes, such as a pipelined request, because the server does not look for the
end of a connection while it has bytes to parse. Redriving and purging dead letters, and handing over a partition, ask too, but have no compare-and-swap, so a node that is paused
just after the answer can still act late.

Two calls that are both still waiting may be saved in either order, and the last to be acknowledged stands. An alias is the exception,
since the later change is often a rollback. A move that waited for sandboxes gets 409 if the alias changed meanwhile, and `deploy`
names the revision that the alias had when it began.

## Ask the next member, don't wait for a timeout

A paused etcd member keeps its connections open. gRPC's keep-alive can't find that out in time, as etcd by default
allows a ping only every five seconds. So after 150 ms the same request goes to the next member as well, and the first
answer wins. The mirror probes five times a second and moves its watch to whichever member won.

Sending a write twice is safe, as each is a compare-and-swap, but the copy can lose to the original and report a
conflict. Sealing gives every value a random nonce, so the key's history says whose write won.

`cargo test --release -p store --test etcd -- --ignored --nocapture`, one run, with etcd's fsync off:

| | |
|---|---|
| Load 210,000 keys | 1.24 to 1.34 s |
| A write committed and mirrored, with a follower paused | 154 ms |
| The same with the leader paused (election timeout 250 ms) | 908 ms |

The last is mostly the election, and then the wait for the next copy, since later rounds are sent more slowly.

## 40,000 tenants, and three wrong guesses

Creating 40,000 tenants with a function each through the API, from 256 connections, first took 48 s, and 33 calls
failed with "no etcd member answered". (The load came from a throwaway script. `lanternfish-lab run region` does the
same in its set-up.)

- **Guess: the disk stalled.** etcd's metrics showed no fsync over 256 ms and no election.
- **Guess: the copies swamp etcd.** A variant sent a copy only if the member had answered nothing at all for 150 ms.
  In two runs of 20,000 it failed 42 and 59 calls, against 0 and 34 without it. It was dropped uncommitted.
- Logging showed that a failed call had sent 3 copies in 3 s where 9 were due. The control node's own thread was late,
  and `perf` had put 75% of its time in P-384. Front-ends race control nodes and dropped the loser's connection, so a
  node that was a little slow was given a handshake for every race that it lost, and stayed slow.

| Change | 20,000 tenants | CPU of both control nodes |
|---|---|---|
| None | 20.9 s | 38 s |
| P-256 certificates, where the default was P-384 | 16.5 s, but up to 88 failures in other runs | 21 s |
| The loser keeps its connection, and a late node is asked last | 12.1 to 15.7 s, no failure in 4 runs | 18 s |

With one control node also stopped for 120 ms in every 150, some calls still timed out, and P-384 was still 40% of its
profile: now in the key exchange. **Guess: list X25519 first.** Nothing changed, because rustls ranks the groups
itself. With P-384 removed it left the profile, and four such runs had no timeout, where three of the four before had.
(In one of them the machine's disk filled, and uploads were refused for that.) The 40,000 then took 59 s at load 104,
with no failure.

## Function URLs have host names

A path such as `/url/ID/` would work with no DNS. But all tenants' pages, and the console, would then share one origin
and its cookies. `*.localhost` gives a local cluster host names for nothing, except in Python, whose resolver doesn't
know it.

## Layers are merged once

Mounting up to five layers over one another would add fetches and an overlay mount to each cold start. Control merges
them into one zip when they are attached, without inflating them, so a worker treats them as one more piece of code.
It also lets the upload's checks see them together: one layer's link can't be where another has a folder. The price is
that the merged zip has the limit of any zip, 50 MiB. The overlay was not built or measured.

## Rollback goes by history

"The version numbered one lower" was the first idea. But deploy 2, roll back, deploy 3 and roll back, and it lands on
2, the bad one. So an alias remembers its last 20 versions, whichever client moved it.

## After a cut has healed

The [audit](../docs/promises.md) cut a control node off for 7 s, and for 5 s after that it still refused every change. Asking
the next member does not help when all three connections are waiting out TCP's back-off, which doubles for as long as the cut
lasts. HTTP/2's own pings would need etcd to allow them more often than every 5 s, so we did not try them. Now, when a whole
round of members has not answered, each is dialled afresh, at most once a second. Requests stay on the old connection and
may still win, so a member that is only slow loses nothing. We had fixed the same thing for NATS just before, and not
asked where else it was true.
