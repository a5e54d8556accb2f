# A worker that was stopped in the ordinary way blocked functions after the next takeover

**Showed:** An idle worker was stopped, and the owner restarted. A function with a limit of 1 then got 503 for its whole timeout, up to 15
minutes, though nothing ran anywhere.

**Cause:** The host stayed on the roster for 30 s, and a successor counts a host on the roster that it has not heard from as full.

**Fix:** A stopping host leaves the roster with its last run, as a drained one does. Each acknowledgement tells a host whether it is on the
roster, and the worker waits for that for up to 5 s, unless no placement node is linked. The roster may become empty, so that the next start
depends on no one worker.

**Test:** `test_a_worker_that_was_stopped_blocks_nothing_after_a_takeover` in `tests/test_routine_work.py`, three stories in
`crates/proof/src/stories/routine.rs`, and a new range of the simulator's seeds, in which workers are stopped.

**Cost:** A worker takes up to 5 s longer to stop while etcd is down. Its restart changes the ring twice, so small functions may start cold
on other hosts. If all workers were stopped before their owner, the next start takes about 2 s longer. A worker that crashes is still
charged if a takeover follows within 30 s.
