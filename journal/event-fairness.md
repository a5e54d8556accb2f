# Keeping tenants apart in the event log and the log store

**Decision.** Every resource on the event and log paths has a bound for one tenant ([the list](../docs/limits.md#events)).
Three mechanisms cover nearly all of them:

- **Space** is shared by dynamic thresholds with a guaranteed minimum (`FairShare`).
- **Bandwidth** has a token bucket for each tenant, and events then pass through a fair queue by bytes.
- **Messages** are sized before an item is added, so none can exceed what a server takes (`MessageSize`).

A repair or trim that fails is logged, counted and alerted on. A store counts as whole only after every log has been read
to its end.

All figures are from one 32-core machine that was busy with other work, with all three stores on one disk. Each is one run.

## Two legal events stopped a shard's trimming and repair

A copy gathered batches *until* it had 1 MiB. Half a megabyte followed by a destination record of 7.6 MiB made a message
over the servers' 8 MiB limit. The error was taken for a full disk and dropped, and the same two batches were tried again
for ever. A review found it by watching the disks grow. Repair failed in only three runs of five, because batches are
repaired in the order of their writers' IDs, and two writers that start in the same second are ordered by a random number.
The test restarts the dispatchers a second later, which fixes that order.

| Option | Verdict |
|---|---|
| Make records smaller | Done too, for another reason. It would leave the log depending on a limit kept elsewhere |
| Split a batch over several messages | A copy that leaves an event out means that the event has finished, so this needs a new format |
| Ask whether an item fits *before* adding it, and send a large one alone | Chosen, for new batches, copies and notes alike |

The servers' limit also went up to 16 MiB. A copy is larger than its original, by each event's progress and last error, so
a batch of almost 8 MiB that is already on disk could not otherwise be copied. A compile-time assertion ties the sizes together.

## The gauge that said "whole" too early

A replica counted as whole once its own history was read and it lacked nothing *overdue*. There were three holes.

1. A new dispatcher reads an empty disk at once, before it knows of any event.
2. A batch that it then found on the other disks had two seconds' grace, as if it were still being written.
3. A dispatcher that is behind in reading does not know of batches whose second copy was on the replaced disk. We found this
   one by reasoning about the fix for the first two; only the ledger's unit test shows it.

Removing the grace would keep the gauge below 3 under any load, since some write is always in progress. Instead each new
connection is a barrier: every replica is read to the end that it has after that moment, and only batches first seen later
get the grace. The gauge is 0 meanwhile, usually for up to a second. It can't see damage that happens under a running
server, and a store that is cut off counts until its pings time out.

## A flood delayed a neighbour's 202

One tenant posts 1,600 events of 1 MB on 400 connections, while two others send small ones to the same front-end.

| The write queue | Slowest 202, same shard | Another shard | The flood |
|---|---|---|---|
| First in, first out | 4.00 s | 0.16 s | All accepted, in 15 s |
| Fair queueing by bytes | 0.17 s | 0.14 s | All accepted, in 21 s |
| The same, behind a limit of 64 MiB a second | 0.23 s | 0.24 s | 510 accepted and 1,090 throttled, in 7 s |

Fair queueing alone fixes the 202. We added the rate limit for what comes after it: the dispatcher reads each log in order,
three times over, so a tenant that writes faster than it reads delays the *start* of its neighbours' events, and overshoots
a quota that is enforced from the dispatcher's reports. That is reasoning; we did not measure it. A burst is delayed before it is
refused, because a client that sends one event after another should be slowed and not failed.

Two options fell on paper. Round robin by event makes a small event wait for a megabyte from every flooder. One virtual clock
in real time could be both the rate limit and the order, but when the stores are slower than the limit a flood's timestamps fall
into the past, and a newcomer queues behind all of them.

We could not tell whether accepting costs more than before. `lanternfish-lab run async --scale 0.3 --cases steady,peak`
gave 23,400 and 20,100 events a second before and 25,800 and 9,000 after, while the machine's load average rose to over 100.

## A dozen tenants held up a shard

**A wrong guess.** We believed that "a tenant may hold no more than is free" always leaves room for the next tenant. That
is so when holders give memory back. Events that run for minutes don't, so each tenant that arrives halves the rest, and ten
use up 512 MiB. The next tenant's tiny event waited 26.9 s.

| Option | Verdict |
|---|---|
| A fixed share for each tenant | Either too small for one busy tenant, or used up by a few |
| Drop the payload once it has been sent | It would not help with many small runs, and a destination's record needs it again |
| Always admit a tenant that holds nothing | Memory has no bound, and a neighbour runs one event at a time |
| Guarantee 1 MiB to each, from a reserve of another 512 MiB | Chosen. The wait was under 0.1 s. It takes hundreds of tenants of one shard to use the reserve up |

## The same mistake elsewhere

A quota for each tenant is not enough when a few quotas add up to the whole resource.

- **The stores' disks** had no bound but 4 GiB for each tenant, and a full disk refuses everyone. `event_store_mb` is now shared by
  the same rule. It is a setting and not the disk's free space, because it bounds the dispatchers' memory too, and because the
  three disks may differ. The price is that an operator with small disks must lower it.
- **A worker's log buffer** was full with eight tenants. It follows the same rule.
- **The log store** was full with sixteen, and then dropped the oldest lines of anyone. Old lines can be taken back, so this one uses
  max-min fairness: at three quarters full, the largest logs are cut to an equal size. A full stream now refuses
  new lines, which protects old ones absolutely ([why, and the price](bugs/flood_outruns_log_trim.md)).

## What is still open

- Rate limits were kept by each front-end and each worker, so a tenant that used many got the sum. Events [now have one](bugs/event_rate_is_kept_by_each_frontend.md).
- After a takeover, events that were already queued wait until the shard's history has been read, a neighbour's backlog included.
- Responses that reach a dispatcher at the same moment are bounded only by the tenant's concurrency.

## The finer bounds in 0.2.0

These add to [the manual's](../docs/limits.md#events), and are for one tenant.

| Resource | Bound | At the bound |
|---|---|---|
| A front-end's write queue | Two seconds of `event_write_mb_per_s`, whose burst is one second's worth. Tenants are served in turn, by bytes | 429 |
| Reading a backlog's payloads back from the stores | 8 reads at once | Its events wait |
| Listing, redriving and purging dead letters | One call at a time on each control node. A page holds 1,000, and searches 20,000 by function | Further calls wait |
| The reserve of `log_mb_per_day` | A function may go on while it has stored less than a sixteenth of what is left of it | Lines are dropped |
| Reports of silent runs | A daily quota of their own, as large as that of lines, so that they never crowd those out | They are only counted |
| Retention of logs | Up to an eighth more than `log_retention_hours`, and never less | |
| A worker's buffer of lines | No more than is free. The quietest tenants are written first | Lines are dropped |
| A worker's thread, for output | A quarter | Printing is slower |
| Reading logs | One call at a time on each control node, for at most 40 s, and 1 MiB in a page | Further calls wait |
| Live figures | One call at a time on each control node, and ten a second | Further calls wait |
