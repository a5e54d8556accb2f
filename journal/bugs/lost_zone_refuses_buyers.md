# Losing a zone, or a worker and then the owner, failed other buyers too

Fixed where workers can start sandboxes a tenth faster than the ramp needed. Open below that.

**Found by:** the lab, [on many machines](../many-machines.md#faults). A zone's cut failed 3.3 to 3.8% of all buyers, and a lost worker and owner 13% of those at the peak.

**Cause:** There are four kinds of failure.

| Who | Why |
|---|---|
| Buyers at the lost front-ends, until their load balancer noticed | Nothing can answer them |
| Runs on the lost workers | They may have run. `retry-on-host-loss` repeats them |
| The 13% | The successor was starved, and handed over again. [Such a node now bids last](../full-link-thread.md#a-starved-successor), and the same faults [then failed 0.27%](../many-machines-0.3.0.md#a-sale-and-a-lost-owner) |
| Later 503s | The lost hosts [hold their slots](vanished_host_holds_its_slots.md), and buyers who wait for new sandboxes hold the rest of the limit. Further buyers gave up after a second |

**Fix:** Those now ask again for up to 3 s of their 30, which holds no slot. In the simulator, with a limit of twice the peak, so many of 1,500 buyers were refused:

| Starts, as a share of what the ramp needs | No fault | A zone is cut off: before, after | One of six workers and the owner lose power |
|---|---|---|---|
| 90% | 8 | 125, 38 | 89, 49 |
| 100% | 0 | 35, 1 | 12, 0 |
| 110% | 0 | 0, 0 | 0, 0 |

What is left is [a lack of starts](slow_starts_refuse_buyers.md).

These ran on eight cores of one busy machine, once each, with no violation. The lab's checker is the strict one, which the first runs on many machines had lacked.

| Scenario | Failures |
|---|---|
| `zone --scale 0.03 --cases cut_off,powered_off`, with simulated sandboxes | No buyer who came 2 s or more after the fault. New leases came within 0.5 s |
| `region --scale 0.05 --rate 10000 --cases region,sale,unbatched`: a worker, and then the owner | 88 of 730,000, all `OutcomeUnknown` at the worker's death. None was refused |
| `onsale --checkout python --scale 0.02 --variant worker-dies,owner-dies` | 65, all `OutcomeUnknown`, which is that worker's sixth of the runs |

`powered_off` is new: the zone's packets are dropped, and its nodes are then killed.

**Test:** `crates/proof/src/stories/sales.rs`. `nor_does_a_lost_zone_cost_buyers_where_starts_can_hardly_keep_up` is expected to fail.
