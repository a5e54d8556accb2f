# What the lab's checker can know

**The problem.** The promises are about what happens inside sandboxes on many machines at once. The platform's own
metrics would only show what it believes. Clients see round trips, and the machines' clocks disagree and step.

**Counting runs at once.** Three ways were weighed on paper, and the last was built.

1. *Wall-clock times from the handlers.* Right on one machine. On many, an error of a few milliseconds invents
   violations at every hand-over of a slot, and a clock step ruins the record.
2. *The client's times alone.* A run of length d surely covers [answered − d, sent + d]. That needs no other clock, but
   it is empty whenever the wait exceeds the run, which is just when faults are at work.
3. *Bound each sandbox's monotonic clock by all its invokes.* Every round trip bounds the offset from both sides, and
   one quick invoke tightens its neighbours' bounds, less an allowance for drift. A slow answer then neither hides
   an overlap nor invents one.

**Seeing a run whose answer was lost.** Having handlers log each token would load the platform differently, and lose
the lines of just those workers that die. Instead each answer names the run before it in the same sandbox. That
costs a number, and catches an invoke that ran twice or ran though refused, if either sandbox lives on.

**Faults.** Cuts need to tell nodes apart, which one loopback address can't. Each node gets a network namespace, and
the lab's own is their router, where a cut is a `blackhole` rule. As a side effect every fault scenario runs the
many-machine set-up, with TLS. The first version worked here and nowhere on twelve other machines: they had
`arp_ignore=1`, which new namespaces inherit, and our router's address was only on its loopback.

## Would it notice?

The checker's own tests plant violations in a record. To test the whole chain we also broke the real system in four
ways, one line each, and ran one seed of a scenario against it.

| Broken | Scenario | Violations |
|---|---|---|
| Admit one run over the limit | `chaos` | 703 over the limit |
| Send again when a worker's link is lost | `chaos` | 23 ran though refused |
| Acknowledge a change without asking the owner | `chaos` | 3 stale |
| | `alias` | 242 stale, by up to 1.9 s; 115 over the limit |
| Don't charge for a silent host | `chaos` | **none** |
| | `failover` | 91 over the limit |

So one seed of chaos can miss a fault that needs a takeover and a silent host together, and the aimed scenarios earn
their place. The second runs of the resent invokes went unseen where the first had died with its worker.

## What chaos found

The first 24 seeds ran on twelve 4-core machines, two each: 595,470 invokes, 775 faults, 155 takeovers. One seed
(2017305775) failed. Two invokes got no answer from a front-end that was up.

It had just been paused for longer than its clients would wait, and they had cancelled their requests. On waking, the
HTTP/2 library met more than twenty cancellations of requests that it had not yet accepted, took them for a
rapid-reset attack, and closed the connection, along with the new invokes on it. Behind a load balancer those would be
other people's. The bound is now the number of streams that a connection may have anyway (`07655b7`). The generator
has since got a client that never cancels, so chaos would not find this again; `tests/test_outages.py` has the case.

Reading the failures also showed that an invoke on a vanished worker was told "Task timed out", which blames the
function. It now gets `Lanternfish.OutcomeUnknown` if the front-end knows that the worker is out of reach.
