# An owner that is frozen with its clock can answer from old configuration

Fixed for invokes, events and keys after the pause of one machine. Open for its workers' private networks, and if two are paused together, and wake cut off from the rest.

**Showed:** In the simulator. An owner's machine is frozen for 5 s, and its successor acknowledges a new version. After the thaw an invoke runs the
old one. That needs a front-end and a worker that have not heard of the successor either, and lasts until one of the three does, for at most 2 s.
A stale refusal, or an event that is accepted with a revoked key, needs only the front-end.

**Cause:** An owner's proof lasts for 2 s by its own clock (rule 5).

**Tried:** Three fixes were built first.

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

That left the time until the next such heartbeat. **So each request now waits for a *witness*:** one host on another machine, which shows its clock after the request has arrived. The attempts above
had all asked for new *proof*, which takes a majority or etcd. To notice a freeze takes only one clock that went on. In their test, with etcd down and one of two workers paused, the other worker is enough, unless it shares the owner's machine.
Most hosts are then silent, and nobody can tell that from a thaw, so the invoke waits. New proof serves as well as a witness, so no invoke waits for long while etcd or most hosts answer.

Thinking this through showed a hole in the first fix. A freeze of 0.4 s is enough for a successor, and closes no link. The heartbeats that had queued up were then each compared with the one before, and so hid it. The owner now keeps its tightest reading.

A cheaper form was thought through: only a front-end on the owner's machine needs a witness, since any other could send its own clock. That takes a second way of reading clocks, and still a witness for each new link.

**Cost:** In a cluster of several machines every lease takes one or two more round trips, from the owner to its nearest worker on another machine. One question covers all requests that have arrived. If that worker stalls, leases wait 10 ms for another.
If there is no other, each waits for etcd until that worker is back: a model testing invokes measured 35 ms, against 5, and up to 430 ms on a busy machine.
This was not timed on real machines. A cluster on one machine asks no witness, and neither does one whose upgrade from 0.3.0 is unfinished.

**The rest.** A machine is known by its address. If the witness was frozen too, as when one hypervisor pauses both or containers on one machine have addresses of their own, it shows nothing. Both must also wake cut off from etcd and every other host.
Whatever set of nodes an owner asks, that set can be frozen with it, unless it is etcd or a majority. That is the third attempt, which costs each lease of a full partition a round to 150 hosts or to etcd.
A worker's question about private networks waits for no witness. A grant is a lease on the worker's own clock, so one that was frozen with its owner [keeps even its old grants](frozen_machine_exceeds_limit.md) for their term.
No test shows that: the simulator has no private networks, and no test freezes a real machine.

**Test:** `an_owner_that_is_frozen_with_its_clock_serves_no_old_version` and the three stories after it, in `crates/proof/src/stories/fencing.rs`; `an_owner_that_was_frozen_with_its_machine_vouches_for_no_revoked_key`; `no_seed_on_several_machines_breaks_a_promise`; three clauses in `sabotage`.
`two_machines_that_are_frozen_and_cut_off_together_serve_no_old_version`, in `known_issues.rs`, is expected to fail. No real clock was frozen, but the lab's faults run with witnesses, since its nodes have addresses of their own.
