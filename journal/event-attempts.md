# How an event's attempts are counted

**Decision.** A try that does not succeed is one of four kinds, and only the first uses up the retries that the tenant set.

| Kind | Evidence | Bound |
|---|---|---|
| The function failed | The worker says that it threw, exited, failed its init, or timed out after it had had its time | 1 to 3 |
| Interrupted | It was sent to a worker, and the outcome is unknown or the handler was cut short | The event's age if the tenant has set one, with back-off from 1 s to 1 minute |
| Init timed out | The worker says that the handler never got the event | 100, with the same back-off |
| Not started | A throttle, a refusal, or no lease | None: it waits |

An event's timeout starts when its handler gets it. The rules are in `dispatcher/src/policy.rs`, and
[the guide](../docs/events.md#how-tries-are-counted) has them for tenants.

## The problem

There used to be two kinds, the function's fault and ours, and ours was retried every second for ever. Each could be mistaken for the other.

- **A tenant's failure could pass for ours.** The worker replied only after it had destroyed a timed-out sandbox, and the caller
  allowed 45 ms for that. Freeing a 1 GB heap took longer, so the outcome was "unknown", and an event with zero retries ran again
  without end. A handler that called `shutdown` on descriptor 3 got the same result.
- **Ours could pass for the tenant's.** Events shared the synchronous deadline, which counts from arrival. Waiting for a new owner
  was taken from the handler, so one that needed 2.6 s of its 3 s timed out and became a dead letter. A function with a 5 s init and a
  3 s timeout used an attempt though its handler never saw the event.

## What we considered

**Count every try that was sent.** It is simple and bounded, but with zero retries one lost worker would dead-letter an event that
never ran, which breaks the promise of at least once.

**Apply the six-hour age limit after any interruption.** Age counts from acceptance. An event that had waited seven hours in a paused queue
would be given up after one lost worker, without having run. So the bound is a count, and the age limit applies only from the
third interruption. The numbers 3, 10 and 100 are judgements, not measurements.

**Only make the worker reply sooner.** That was needed for synchronous invokes anyway, but any reply can be late. No client waits for an event,
so its caller now waits 2 s past the timeout. That alone made a handler with a 2 GB heap run exactly once.

Waiting longer opened a hole. A run that reaches its worker late is stopped at the end of its lease, and the caller now hears that as an ordinary
timeout. So the worker reports how long the handler had (`Outcome::timed_out_after_ms`), and the dispatcher compares that with the timeout.

**Never count a timeout that followed a cold start.** A timeout destroys its sandbox, so a handler that always hangs could start
cold every time, and run ten times with zero retries. We count the timeout unless the start took more than a third of it. It would be exact to
start the clock after the init, as Lambda does, but a lease's end is fixed when it is granted.

**Forbid `shutdown` on descriptor 3.** The handler can `dup` it. We ask instead whether the sandbox's init is still alive when the channel closes.
That is not enough by itself: the runtime exits when it can't write its reply, and init would follow at once. So an init that can't deliver its exit report
stays for one second, and the worker looks for half of that.

A dispatcher's own death is not counted as an interruption. Its successor can't tell a run from a wait for a lease, and no event can cause it.

## Two of those choices were wrong

**Ten interruptions.** We had thought that far more than one machine's failure can cause. On five busy cores, the audit saw 32 sound events reach it. Now interruptions alone give up no event.
For an event that brings down every worker that it meets, we then applied the default age limit from the 255th. That [broke P36](bugs/interrupted_event_expires.md), and has gone too.

**A third of the timeout for a cold start.** A start that the platform had delayed by 0.9 s failed a handler that needed 2.5 s of its 3, and that used an attempt. The lease's end is fixed, but we had missed that the *start* can be refused.
An event now has the lease's 500 ms of slack to begin in, and 100 ms more. Later than that, its worker refuses it before the handler sees it, and the caller asks again at once and finds the sandbox warm.
That costs a slow start one more lease. It also keeps a slow init with a hanging handler from passing for an interruption for hours.

## Three related decisions

**An event names its function by ID.** The owner tells the front-end the ID when it vets the event, and checks it again when it grants the lease.
A check in the dispatcher alone would not do: one that is cut off from etcd still sees the old function, while the owner resolves the name to the new one.
Events that were stored before this have no ID, and still run by name.

**Destination records have a quota of their own.** Six hundred events of two bytes could leave 600 MB of records under a quota of 1 MB. One quota for events and records together
would deadlock, because a record is always larger than its event, so a full queue could not run anything. Leaving the payloads out of records at the bound would lose results silently.
So events wait once records take half of their quota, which loses nothing. Records themselves can't be made to wait, as only running them makes room,
so chains of destinations need the hard bound and its dead letter.

**A dispatcher stands by when another is better connected.** Giving up a shard because its events fail would let one broken function move shards for ever. Giving it up because etcd is
out of reach would stop all events when etcd is down. So each dispatcher announces what share of the placement nodes and workers answers it, halved without etcd, and stands by only after another has been better for 3 s.
It returns after 10 s. One unreachable worker is enough to move all of its shards, which costs balance but is simple. Our first test of this
passed events through the "cut": dropping only outgoing packets lets an open etcd watch go on delivering for a while.
