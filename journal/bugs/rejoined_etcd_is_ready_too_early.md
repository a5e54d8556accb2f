# An etcd member that had rejoined said that it was ready before it served clients

**Showed:** In the audit with seed 58313, a member came back on an empty disk, `/readyz` said 200, and another member was
killed 0.7 s later. Changes got 503 for 5 s, a killed owner was not replaced for 4.4 s, and meanwhile its events were
refused. Nothing was lost. In the tests' logs, 3 of 70 members that joined were late in this way, and none of 975 that founded a cluster.

**Cause:** etcd serves no client until it has seen its own attributes applied from the log. Once the log has a hundred entries, a new
member is sent a snapshot. If its proposal is committed before that is made, the member never applies the entry, and repeats it only
after 5.8 s. Meanwhile it votes, and `/readyz` on the metrics listener passes. Since 68c2487 a second member must confirm a
revision, so one that serves is not enough.

If the snapshot has over 5,000 entries, the repeat is refused too (`too many requests`), because etcd does not count a snapshot as applied
until another entry follows. In an idle cluster such a member never served, and logged 1.5 MB a second.

**Fix:** A member that joins serves its metrics port by `--listen-client-http-urls`, which opens together with the clients' port. That
listener has no gRPC and no gateway. Members that found a cluster or start from their own disk are as before, since the others' gates
read their metrics while they have no leader. And while a member does not answer, its companion has the others add an empty entry to the log.

**Test:** `test_a_member_that_has_rejoined_is_ready_only_once_it_serves` in `tests/test_etcd_gate.py`. It slows the new member, so that
the snapshot comes late, and failed four times of four without the fix. The test before it replaces members twelve times, and may kill the leader.
Both give two changes 2.5 s.

**Cost:** Such a member still takes 6 s longer, and now says so: it answers nothing on its metrics port until it serves. That port
also has etcd's `/version` and `/debug/vars`.
