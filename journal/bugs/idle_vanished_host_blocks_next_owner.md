# A host that vanished without runs was charged by the next owner

**Showed:** The documents admitted it. For 30 s after an idle worker died, a takeover gave 503 to functions with small limits, for up to
15 minutes. For those 30 s a starved owner also kept its partition.

**Cause:** The owner knew that nothing ran there, but did not tell etcd until the host left the roster.

**Fix:** After 3 s of silence a host that can have no runs is [recorded as stopped](stopped_worker_blocks_next_owner.md). Only etcd can take
that back, so it is done only while most of the roster is serving, and etcd has just answered. A host [with runs](vanished_host_holds_its_slots.md) is charged as before.

**Test:** `a_host_that_vanished_without_runs_is_not_charged_by_the_next_owner` and `hosts_that_were_all_out_of_reach_serve_again_without_etcd`
in `crates/proof/src/stories/routine.rs`, each with its clause, and one in `tests/test_routine_work.py`. The test there that a hand-over is
refused now kills a worker that has a run, since the hand-over that it forbade has become safe.

**Cost:** Two writes to etcd for each pause of over 3 s. A host that has been silent for 3 s when etcd fails, and returns, gets no leases until etcd is
back. That took 30 s of silence before.

**Tried:** At first the write was also sent to an etcd that was down, so any pause during an outage lost the host for the rest of it
(`a_worker_that_pauses_while_etcd_is_down_serves_again`).
