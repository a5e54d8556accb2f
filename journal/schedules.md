# Schedules

**The problem.** Timers start about half of the functions in our sample of the Azure trace, and we had none. A tick must survive the
loss of its dispatcher without being skipped or getting a second ID, and 40,000 may be due in one second.

## Where progress is kept

| Option | Cost for 40,000 ticks | Why not |
|---|---|---|
| A "last run" in each schedule's record in etcd | 40,000 writes, which every mirror applies | etcd is for changes, and ticks must go on while it is down |
| Store the next tick as a delayed event, which stores its successor | No extra writes | A lost link ends a schedule for good, and a change must find and cancel an event |
| Replay a fixed window at each takeover | None | Every takeover repeats ticks, and a longer stop loses some |
| **One checkpoint for each shard, in its event log** | A few notes of 20 bytes | Chosen |

These costs are arithmetic: only the last was built. The checkpoint is written after the ticks' events are confirmed, so losing it only repeats ticks.

**A time alone is not enough.** A dispatcher that is cut off from etcd goes on ticking, and its checkpoint would pass the first ticks of a schedule
that it has never heard of. So the checkpoint also has the catalog's revision, and a timer that is newer starts from its own beginning.
A timer keeps its revision through changes that leave its timing alone. Checkpoints are ordered by time and not by revision, since
revisions begin again after a restore.

**One tenant must not hold the checkpoint back.** Scheduler retries a refused tick 185 times. With a tenant's backlog full, that would keep the
checkpoint up to an hour behind, and a takeover would repeat an hour of its neighbours' ticks. So there were five retries, a second apart, until [a waiting tenant got a checkpoint of its own](bugs/full_backlog_drops_ticks.md).

## Expressions

`croner` searches the calendar. We give it times of day with no zone, and apply EventBridge's rules for daylight saving ourselves, with `jiff`'s
bundled zones so that all nodes agree. `croner` refuses ranges that wrap around, such as `22-2`, so they are turned into lists first.

## The event source interface

A review proposed one trait with receive, extend, acknowledge, retry and dead-letter. Receiving has nothing in common between our log (turns
among tenants), SQS (lanes that follow the queue's length) and Kafka (a lane for each partition), and only the source knows whether a failure means
retry or dead-letter. So `event_source::Delivery` has what is left: extend, settle and release. Schedules need none of it, as they only append to the log.

## Left to do

In `ticks`, schedules are created at 2,700 a second.
