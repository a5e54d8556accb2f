# Partly open: a node that dies loses its last counts

**Found by:** It was on record in `docs/history.md`.

**Showed:** Its unfinished runs and its last 3 s were never billed. `GetMetricStatistics` gave the low figure with no warning.

**Fix:** That answer's `Label` now carries the warning. A 503 would have made those minutes unreadable for good.

A worker writes its unsent counts to `recent-counts` within 50 ms of a change, on another thread, and its next life sends them. It syncs that file and then a copy, so one is whole after a loss of power; no power was really cut. They may have been sent meanwhile, so the file has the batch IDs that they are to get:
rows are only added until a shipment is made, so an older copy makes some of the same IDs and no others. Those IDs now come from the life's own series. With a random source for each, as the spool had, the ledger would have gained an entry every 3 s.

**Test:** `test_an_answered_run_is_counted_once_though_its_worker_is_killed`, `each_run_in_a_snapshot_or_the_spool_counts_once_wherever_lives_end`, and `test_every_reader_is_told_of_a_node_that_died_and_none_of_one_that_stopped`.

**Cost:** Up to 40 small synced writes a second on a busy worker. `GetMetricStatistics` also reads the books.

A worker that lost its disk still lost 3 s. It now keeps [a replica on a control node](../usage-replica.md).

**Still open:** A worker that loses its disk while no control node has its replica, and a front-end's last refusals. Readers are warned.
`test_an_answered_run_is_counted_though_its_worker_is_lost` kills every control node first, and is expected to fail. It used to kill them just after the worker, which a replica may now outlast by luck.

- Front-ends were left out because a tenant's made-up names are bounded for each interval, and a sixtieth of the interval would let in sixty times as many. Refusals are not billed.
- While the control plane is down, [the argument for lines](unsent_lines_go_with_their_worker.md) holds here too: invokes must go on, so a run is then answered with one copy of its count.

## Earlier attempts for a lost disk

Both sent each snapshot to a control node as well, as [lines are](unsent_lines_go_with_their_worker.md), in about 150 lines. They differ in when that node stores its copy.
A worker ran 31 invokes, and was killed 0.3 s later, and its files of counts were deleted. In the last row no node was lost: the control nodes were paused for 6 s while invokes went on. Each cell is one run, or three.

| Counted | No copy | Stored once the worker's next life has sent what its disk had | Stored when the link ends |
|---|---|---|---|
| The worker returns | 1 of 31 | 31 of 31 | Not run |
| The control nodes restart first | 1 of 31 | 1 of 31 | Not run |
| It never returns | 1 of 31 | 1 of 31 | 31 of 31 |
| No node is lost | All | All | **39 of 132, 135 of 152,** and all |

The second loses counts that are safe today. A copy has the IDs of rows that the worker is still adding to, and if it is stored first the ledger refuses the larger batch. A control node can't tell a lost worker from a broken link, so a longer wait only makes that rarer.

The first counts rightly, but saves nothing when a machine is gone for good, and leaves the warning in place. It was not kept, since that part did not seem worth a new kind of message and state on every control node.
Its CPU was not the reason. In the lab's `history`, at 330 runs a second of 400 tenants, a run cost the reporter 22 µs in place of 18, and the control nodes 177 in place of 165, in one run each. Its traffic was not measured.

Closing a batch every 50 ms would be right in both cases, but stores up to sixty times the rows. [The replica](../usage-replica.md) closes them, and merges them again.
