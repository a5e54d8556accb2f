# An etcd member that has rejoined says that it is ready before it serves clients

Open

**Showed:** In the audit with seed 58313, a member came back on an empty disk, `/readyz` said 200, and another member was
killed 0.7 s later. Changes got 503 for 5 s, a killed owner was not replaced for 4.4 s, and meanwhile its events were
refused. Nothing was lost. It is a race: the script showed it in 2 of 11 tries, and later, with etcd logging at `info`,
in 0 of 20. It showed again at the usual level.
7454c13 gave 0 of 12, but the trigger never occurred there, so a regression is likely and not shown.

**Cause:** etcd serves no client until it has published its own attributes through the log. A new member's first proposal
is sometimes lost (`failed to publish local member to cluster through raft`), for a reason that is not known, and etcd
repeats it only after 5.8 s. Meanwhile the member votes, and `/readyz` on the metrics port passes. Since 68c2487 a second
member must confirm a revision, so one that serves is not enough.

**Fix:** None yet. What is left to try: a `ready` URL on a port of its own that opens with the clients' port, which
changes the topology's format; and having `node restart` and `machine wait` ask the clients' port too, which would
leave `/readyz` as it is.

**Tried:** Serving the metrics port by `--listen-client-http-urls`, which should open only after the publish. It was
withdrawn before it was run: the start gate reads `/metrics` of members that have no leader (`committed_entries`), both
to found a cluster and to go by one peer's disk.

**Test:** `tests/known_bugs/control/rejoined_etcd_is_ready_too_early.py`, an expected failure that is not strict.

**Cost:** None.
