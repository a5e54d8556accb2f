# A link thread that is full

**The decision.** A front-end's link thread begins only as many invokes in an iteration of its event loop as keep that short. The excess waits on the serving threads,
behind a window of 768 each, where tenants take turns. What has waited a second is refused there.

**The problem.** With 1,000 workers, [one front-end answered 6,611 invokes late or never](many-machines.md#the-region).

## How we knew

We had blamed the network, since its tunnels were full. But that front-end's steal (17%) and retransmissions were ordinary, and the worst machine by both had no such answers.
Its memory grew by 790 MB all through the run, more than any other's. It stayed fully busy for three seconds after the load ended, and the others for one at most. And it refused nothing
for having waited, though that is what its admission control does with a backlog. So the backlog was in the one queue that admission did not see.

A link thread began every invoke that it was handed. Once it was full, each iteration was longer than the last. A deadline takes several iterations to answer: the scan, the timer, a last
look at the sockets and the batch of results. With 1,000 workers nothing batches, so the link thread fills long before its serving threads. The run kept no figures for single threads, so this much is inferred.

## The designs

We gave one front-end's link thread a tenth of a core, with a cgroup, in `region --scale 0.03 --cases region,unbatched --set frontend_threads=3`. Each figure is one run.

| Design | A busy machine, at 25,000 a second | A quiet one, at 60,000 |
|---|---|---|
| As it was | Late answers, and 16 that never came | None late. The median wait was 6.4 s, and 404,000 were refused only at their timeout of 10 s |
| The link thread queues the excess, and refuses it | 8 late | |
| A window, and a queue at the link thread for each serving thread | 270 late | None late. The median was 130 ms, but 398 waited for their whole timeout |
| **A window, and one queue** | 0 and 0 late, and none waited for its whole timeout | |

In the second the link thread still pays for each refusal. **The third starved two threads of three:** the first to be woken spent each iteration's whole budget, and the others began one invoke each.

An iteration may last 4 ms for each hundred workers, since shorter ones would never put two messages on one link. That figure is reasoned, and this ran [on many machines](many-machines-0.3.0.md#the-region) only later.

## Fewer offers on a saturated network

There every worker seems slow. Its caller then probes each twenty times a second, and gives a lease back when an offer takes over 80 ms. We expected that to feed the congestion.
So a caller that found a tenth of the workers slow probed eight at a time, waited 640 ms for an offer, and made none to a worker that it had heard in the last 100 ms.
**It showed no gain beyond the noise, and is not kept.** It is the commit "Send fewer offers when the caller is congested".

The cluster ran in a network namespace whose loopback had a `tbf` queue that counted packets. Nothing was late.

| Added wait, p50 / p99, ms | Without | With |
|---|---|---|
| 100 workers, 20,000 a second, 50,000 packets a second, a quiet machine | 1,053 / 1,705 | 993 / 1,555 |
| 50 workers, 3,000 a second, 21,000 packets, a busy machine | 343 / 560; 1,163, and 4% failed, while the generator itself was 0.6 s late | 372 / 857; 362 / 618 |

A lease took two to ten round trips at p99 there too.

## A starved successor

In the same region, a node that had handed its partition over for want of CPU became the next successor. That was no accident: the node with the fewest partitions bids first.
Such a node now waits 200 ms longer, for ten minutes or until it passes a trial. Only unit tests show this.

The lease's long tail in that run may have had the same root. For six seconds after a hand-over, an invoke in a full partition waits up to 750 ms for a warm sandbox, and that counts as its lease's time.
Six seconds of one partition are 2% of that run's leases, so they can set its p99. We did not test that.
