# A worker that restarts while etcd is down is not admitted

Fixed for a worker that goes and returns within the outage, beside most of its partition's hosts. Open for the rest, and for the other roles.

**Showed:** Its hosts stay silent until etcd is back. The other workers go on, and nothing is lost or wrongly answered.

**Cause:** A restarted worker has forgotten its epoch, and may have reported to a successor of the owner that now calls it.
Only etcd can tell that owner that it has none (rule 5).

**Fix:** Reports expire. A successor is established only by hosts that have followed it within the last 2 s, and goes on charging any whose report was older than that.
So if most hosts still follow the old owner 2 s after the restart, no successor can rely on the old incarnation, and the owner admits the new one. An ordinary takeover
gets its reports within milliseconds, so it pays nothing. Both designs below had missed that time can do the work of a second round. The rule waits for cluster version 10,
since a successor of 0.2.0 believes a report of any age. An owner also records a stopping worker only once etcd has answered, so a stop during the outage leaves no write in doubt.

No complete fix is possible. With one or two hosts, the worker's own report is enough to establish a successor, so nothing that
the others say shows that there is none. And a worker that was stopped before the outage is on record in etcd as running nothing. Any
successor believes that, and only a write to etcd takes it back.

**Tried:** Two designs were built and run in the simulator.

1. *A majority of the other hosts stands in for etcd.* This **broke a concurrency limit.** A successor has the worker's last report, which says that it
   is idle. The worker restarts, and begins a run for the old owner. The other hosts then reach the successor, which grants the same slot.
2. *The same, but* such a worker does not count towards the old owner's majority, and a successor goes on charging each host until that has answered
   again after the successor was established. No story, seed or scope then broke a limit, and one of three workers served again after it was killed. One that was stopped
   in the ordinary way did not, nor one of two. The price is paid in every takeover: a second round before any slot is free, and a host that is lost
   between the two rounds holds its allowances for up to 15 minutes (now 24 s). Two stories got 503 where they expect a run or a 429. It was not kept, since takeovers are far more
   common than a crash during an outage of etcd.

Two more were only thought through. The other placement nodes could say that they have seen no higher epoch, but the owner does not know all of them while
one is being added, and one may have gone down with etcd. The worker could remember its epoch, but an old copy of its disk, or a spell on another machine, makes that wrong.

**Other roles:** A placement node that restarts owns nothing until it has raised an epoch in etcd (rule 3), since it has forgotten its leases and
can't know of a successor. So nothing is gained by starting it sooner. A control node can neither save a change nor be sure of a read. A dispatcher waits for its catalog, and the other
takes its shards meanwhile. A front-end [now starts from its disk](restarted_frontend_waits_for_etcd.md), but on an empty one it has no key to check a signature with.
`test_a_node_that_starts_on_an_empty_disk_while_etcd_is_down_is_ready` is expected to fail, for each of those four roles. Fetching keys from another front-end was not built.

**Test:** `test_a_worker_that_restarts_while_etcd_is_down_serves_again` in `tests/test_outages.py`, `crates/proof/src/stories/restarts.rs`, and four clauses in `sabotage`. The story
`a_restarted_worker_runs_nothing_that_a_successor_would_miss_though_all_others_follow_the_old_owner` fails with the first design.

**Cost:** A worker's ordinary stop waits for one more read of etcd.
