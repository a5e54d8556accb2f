# Partly open: a node that dies loses its last counts

**Found by:** It was on record in `docs/history.md`.

**Showed:** Its unfinished runs and its last 3 s were never billed. `GetMetricStatistics` gave the low figure with no warning.

**Fix:** That answer's `Label` now carries the warning. A 503 would have made those minutes unreadable for good.

A worker writes its unsent counts to `recent-counts` within 50 ms of a change, on another thread, and its next life sends them. It syncs that file and then a copy, so one is whole after a loss of power; no power was really cut. They may have been sent meanwhile, so the file has the batch IDs that they are to get:
rows are only added until a shipment is made, so an older copy makes some of the same IDs and no others. Those IDs now come from the life's own series. With a random source for each, as the spool had, the ledger would have gained an entry every 3 s.

**Test:** `test_an_answered_run_is_counted_once_though_its_worker_is_killed`, `each_run_in_a_snapshot_or_the_spool_counts_once_wherever_lives_end`, and `test_every_reader_is_told_of_a_node_that_died_and_none_of_one_that_stopped`.

**Cost:** Up to 40 small synced writes a second on a busy worker. `GetMetricStatistics` also reads the books.

**Still open:** A worker that loses its disk loses 3 s, and a front-end its last refusals. Readers are warned. `test_an_answered_run_is_counted_though_its_worker_is_lost` is expected to fail.

- Copying the open rows to a control node, as [lines are](unsent_lines_go_with_their_worker.md), counts wrongly. If the worker was only cut off, the copy takes the ID first, and the ledger refuses the larger batch. Closed batches every 50 ms would make sixty times the rows.
- A model that checked this saw a way round that: keep the copy until the worker's next life, or its retirement, shows that no larger batch can come. It was not built. A copy of all open rows every 50 ms is up to sixty times today's traffic, so it would have to send only what has changed.
- Front-ends were left out because a tenant's made-up names are bounded for each interval, and a sixtieth of the interval would let in sixty times as many.
- While the control plane is down, the argument for lines holds here too. That test is such a case.
