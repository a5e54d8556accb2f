# Send at once, or offer first?

**The problem.** A host takes 330 invokes a second and then falls silent. Whatever is sent to it until somebody
notices may have started, so it can't be sent elsewhere and must fail. The aim is to lose no invoke that had not
begun, and never more than 33. Asking first makes the window small, but costs a round trip on every invoke.

**The three ways.** Commit `d88ec3b` has them all behind the setting `offer_after_quiet_ms`:

- *At once* (an hour). The run never waits. To be fair to it, an offer still goes out beside the run, or nothing
  would notice a worker that only the front-ends can't reach.
- *Offer first* (0). Every run waits for the worker to answer an offer. One that lapses is placed elsewhere.
- *Hybrid* (5). Only a worker that this thread has not heard from for 5 ms gets an offer.

Each ran once on each of twelve 4-core virtual machines that did nothing else, in rotating order, with ten hosts and
simulated sandboxes:

```sh
lanternfish-lab run stale-host --scale 0.03 --stretch 0.7 --cases killed,paused,cut_from_frontends \
    --set offer_after_quiet_ms=5
```

| Median (worst) of 12 | At once | Hybrid | Offer first |
|---|---|---|---|
| Unstarted invokes failed: killed | 1 (3) | 0 (3) | 0.5 (2) |
| paused | 9.5 (15) | 1.5 (7) | 0 (1) |
| cut off from front-ends | **36 (53)** | 3 (6) | 3 (10) |
| `last_lease_ms`, worst case | 90 (100) | 89 (105) | 91 (102) |
| Added wait with no fault, p50, ms | 1.85 | 1.90 | 2.09 |
| CPU for an invoke, µs | 525 | 524 | 601 |

No run broke a promise. The CPU figures are high because 25 processes share four virtual cores at a low rate, with
TLS and a router between them, and they range over about 30% between machines. Take the 15% as a direction.

**We kept the hybrid** (`0dfdcfd`). At once misses the limit of 33. Offering first saves one or two invokes for each
pause, and pays for that on every invoke. The busier a link, the fewer offers the hybrid makes, so it is free when
cost matters most.

**What we guessed wrong.**

- That offering first would lose none. The run still has to travel after the answer, and a cut takes the lab a few
  milliseconds to apply. The lab also counts as unstarted all that was sent within one usual round trip before the
  fault. Zero can't be promised by any scheme that never runs an invoke twice.
- That sending at once would lose 33 to a pause: 100 ms at 330 a second. It lost ten. The likely reason is that
  leases go to idle sandboxes and a paused host frees none, so it soon has little to be given.

**Slow workers.** Offers also time a worker: three slow answers in a row and it is chosen last, until eight probes in
a row are prompt. A worker stopped for 45 ms of every 50 kept being forgiven, and kept 1 to 7% of its traffic (four
runs). Our probes came every 50 ms too, and could fall into step with its good moments. With random gaps between them
it kept 0 to 0.8%.

A worker whose answers come steadily but late is always "recently heard", gets no offers, and is not found slow.
