# A worker that was stopped in the ordinary way blocked functions after the next takeover

**Showed:** An idle worker was stopped, and the owner restarted. A function with a limit of 1 then got 503 for its whole timeout, up to 15
minutes, though nothing ran anywhere.

**Cause:** A successor counts a host on the roster that it has not heard from as full, and nothing recorded that this one had finished its
runs.

**Fix:** The owner records a stopping host in `Cell::stopped` after its last run, and a successor does not charge it. It gets no lease until
a write has taken it out again. Each acknowledgement tells a host whether it would be charged, and the worker waits for that for up to 5 s,
unless no placement node is linked.

**Test:** `test_a_worker_that_was_stopped_blocks_nothing_after_a_takeover` in `tests/test_routine_work.py`, five stories in
`crates/proof/src/stories/routine.rs`, and a new range of the simulator's seeds, in which workers are stopped.

**Cost:** A new field in the cell, and two writes for each restart. A worker takes up to 5 s longer to stop while etcd is down. A worker
that crashes is still charged if a takeover follows within 30 s.
A stopped host still counts against the half of the roster that a takeover needs, for its first 30 s, as it always did.

**Tried:** Taking the host off the roster, as a drain does. That made two new bugs. With two workers, the roster was then one host, whose
crash left the partition without an owner. And the smaller ring was kept as a past roster, on which one silent host's allowances were a
pool's whole limit. Two of the stories show these.
