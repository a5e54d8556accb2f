# Partly open: a node that dies loses its last counts

**Found by:** It was on record in `docs/history.md`.

**Showed:** Its unfinished runs and its last 3 s are never billed. `GetMetricStatistics` gave the low figure with no warning.

**Fix:** That answer has no field for a warning, so its `Label` now carries it. A 503 would have made those minutes unreadable for good.

**Test:** `test_every_reader_is_told_of_a_node_that_died_and_none_of_one_that_stopped`. `test_an_answered_run_is_counted_though_its_worker_is_lost` is expected to fail.

**Cost:** The call also reads the books, as `GetMetricData` does.

**Still open:** The loss itself. A write-ahead log would cover a kill, and front-ends could count the runs that a lost worker answered. Neither was tried.
