# An owner that is frozen with its clock can answer from old configuration

Fixed once the owner hears from any host that was not frozen with it. Open until then.

**Showed:** In the simulator. An owner's machine is frozen for 5 s, and its successor acknowledges a new version. After the thaw an invoke runs the
old one. That needs a front-end and a worker that have not heard of the successor either, and lasts until one of the three does, for at most 2 s.
A stale refusal, or an event that is accepted with a revoked key, needs only the front-end.

**Cause:** An owner's proof lasts for 2 s by its own clock (rule 5).

**Tried:** Three fixes were built.

1. *A front-end that has just linked is answered only on newer proof.* A long freeze closes the owner's links, so this passes the first test.
   It fails the second, where the front-end is frozen too. That is the likely case: one on the owner's machine has
   invokes waiting as it thaws, while those elsewhere already follow the successor.

   It is left out because it fails invokes that now succeed. In the simulator, with etcd down, one of two workers was paused, and a front-end
   restarted or had its link reset. An invoke sent 0.2 s later succeeds in 1 ms today. With this fix it waits for the silence to end: it got 503 with a timeout
   of 1 s and a pause of 1.8 s, and with 3 s and 10 s. After a pause of 0.9 s it succeeded, 0.75 s late. That breaks P19 and P48 under faults that the
   protocol does promise to bear. The owner can't tell this from a thaw: in both, a new link comes while its proof is recent and can't be renewed.
   An earlier takeover made no difference, nor did the pause with etcd up.
2. *Each request waits for proof that is newer than it is,* as in Raft's ReadIndex, by the next heartbeats or read of etcd. Both tests pass. Every invoke waits
   37 ms more, and 46 other stories fail.
3. *The same, and etcd is asked at once.* Both tests pass, and so do the random seeds, but three stories fail. In a cluster the median invoke took 6 to 7 ms
   in place of 2 to 3, and 45 ms with etcd down. It also fails invokes that now succeed: with etcd down, one of two workers was paused for 0.9 s, five times.
   Every invoke with a timeout of 1 s then got 503, where all of about 1,880 succeed without this fix. That breaks P19 and P48.

**Fix:** Hosts' clocks show the freeze. Each heartbeat gives a time on the owner's clock at which the host's showed at most so much. If the next shows more than the owner's own
time since allows, the owner discards its proof and its readings of all clocks. That can't happen while clocks run, so it costs no invoke.

The rest is a choice between promises: the third attempt keeps P21, and breaks P19 and P48 in commoner faults. No fix keeps all three. What is frozen together can't tell the freeze from a brief silence of etcd and half the roster. To be
right after the first it must wait out the second. Today it rides out 2 s of that.

**Test:** `an_owner_that_is_frozen_with_its_clock_serves_no_old_version` in `crates/proof/src/stories/fencing.rs`.
`an_owner_that_is_frozen_together_with_a_front_end_and_a_worker_serves_no_old_version`, in `known_issues.rs`, is expected to fail. `a_front_end_that_links_while_etcd_and_half_the_roster_are_silent_is_served`,
in `succeeding.rs`, passes, and fails with the first attempt.
