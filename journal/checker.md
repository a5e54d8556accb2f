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

After the fixes, at `8f0b191`, twenty fresh seeds of `chaos --scale 0.5` showed no violation: 316,978 invokes, 615 faults,
126 takeovers. They ran four at a time on a 32-core machine with a load average over 130, and from 18% to 72% of a
run's invokes succeeded. Runs that shared a minute fared alike. On quiet machines it had been 54% to 81%; the
workload asks for more than its limits on purpose.

**A 429 on account of an invoke that never ran.** At `0433764`, seven clusters side by side, 2 of 21 seeds had false 429s, all
in the first quarter second. The simulation had never complained, since to its judge any invoke in flight may hold a slot.
The lab's checker is stricter: one that was itself throttled can't. Our first guess was a lapsed offer, and stopping workers
for 95 ms at a time reproduced nothing in five runs. Confining their sandboxes to one busy core did, in three of five. An
invoke was admitted, waited a second for a start, was [sent to try elsewhere](slow-starts.md), found that another had taken its
slot, and got 429, as others had on its account. The checker was right: the client had been within its limit, and the
failure was ours. An invoke that has held a lease now asks again for a while, and then gets 503 (`0fc2a4d`). Under the same
starvation, none of seven runs had a violation.

**On real machines** it first ran before those fixes: ten 4-core machines for the cluster and two for the load,
for 158 s. They suffered 8 cuts, 7 one-way cuts, 10 pauses of a whole machine's programs, a power loss, one spell of
20% loss, and 6 clock steps of up to half an hour. There were 86,596 invokes, 392 changes and 7 takeovers, and no
violation. It ran again at `0fc2a4d`, on eleven machines and one for the load, for three minutes: 8 cuts (three of them one way),
11 pauses, 13 spells of 20% loss and 6 clock steps. There were 99,140 invokes, 463 changes, 7 takeovers and no violation.

## Changes to fault tests, checked

By a model that wrote neither the tests nor the code. [The security review](security-review.md) checked others.

| Change | Verdict |
|---|---|
| `test_event_faults.py` reads a metric as 0 while a node starts | As strict. No wait is met by 0, so a node that never answers still fails the test |
| Its full-disk test pauses the wardens | Surer to make a write fail, but it lost the case in which the wardens are watching, and their ballast's room can be taken too. Both are run now, and pass |
| `async` measures the rereading of a backlog for 12 s, not 4 | Stricter: the reading takes 8 to 11 s, and 4 missed its end. The quiet seconds after it thin the p99 a little, but not the maximum. If `backlog_reread_s` exceeds 12, the end is missed again |
| `disks --cluster` watches front-ends as `chaos` does | Weaker, with need: it had excused no missing answer, even from a front-end without power. Lost changes and events are judged as before. The watcher can't tell a hang from an outage, which [the lab's guide](../crates/lab/README.md#on-many-machines) now says |
| The proof's judge excuses a 429 for a lease that is under 260 ms old and has reached no host | Weaker than the promise, and [admitted](../docs/protocol.md#what-remains-possible). It does not ask whether a link really broke, so it could hide a caller that keeps an unused lease. `sabotage` now plants that, and it is noticed |
| It counts a client's other invokes at each placement node | The old way was wrong, but the new was weaker without need: a full pool at *any* node excused the 429. Now only the node that refused counts |
| Recovery takes back provisioning, and gives each partition a host | It came with those two changes to the storm, so nothing older was weakened. But it helped every seed, and could overwrite a host's move that was stuck. Now hosts move only if a partition has none, and provisioning stays until the checks for leaks have passed. That provisioned sandboxes can fill a cell is real, and is now admitted |
| The gate's bit-flip test finished its compaction, and kept its keys apart | Weaker: it stepped round two real holes. [Those are closed](start-gate.md#finding-damage), and both steps are gone. One limit stays: if any flip makes the trial etcd die, that run says nothing of the others |

With the stricter judge and recovery, `cargo test -p proof -p sabotage` and `simulate --from 2000000 --seeds 4000`
(254,758 faults and changes) passed at the first try. The [larger runs](proof.md) were judged the old way.

The changes that those two reviews made themselves were read by a third person: the judge at the refusing node, the
recovery that helps less, the full disk watched and unseen, the hostile neighbour, the second roll call, and the guard
that is frozen where it was stopped. Each keeps its assertions or adds to them.
