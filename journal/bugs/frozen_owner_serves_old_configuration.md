# An owner that is frozen with its clock can answer from old configuration

Open.

**Showed:** In the simulator. An owner's machine is frozen for 5 s, and its successor acknowledges a new version. After the thaw an invoke runs the
old one. That needs a front-end and a worker that have not heard of the successor either, and lasts until one of the three does, for at most 2 s.
A stale refusal, or an event that is accepted with a revoked key, needs only the front-end.

**Cause:** An owner's proof lasts for 2 s by its own clock (rule 5).

**Tried:** Three fixes were built.

1. *A front-end that has just linked is answered only on newer proof.* A long freeze closes the owner's links, so this passes the first test, and
   costs nothing. It fails the second, where the front-end is frozen too. That is the likely case: one on the owner's machine has
   invokes waiting as it thaws, while those elsewhere already follow the successor.
2. *Each request waits for proof that is newer than it is,* as in Raft's ReadIndex, by the next heartbeats or read of etcd. Both tests pass. Every invoke waits
   37 ms more, and 46 other stories fail.
3. *The same, and etcd is asked at once.* Both tests pass, and so do the random seeds. Every invoke then waits for a read of etcd, or 39 ms
   while that is down. Three stories fail.

No cheaper fix is possible. What is frozen together can't tell the freeze from a cut that has just begun, so it must hear from etcd or from most of the
roster after each invoke has arrived.

**Test:** `an_owner_that_is_frozen_with_its_clock_serves_no_old_version` and the one after it, in
`crates/proof/src/stories/known_issues.rs`, expected to fail.
