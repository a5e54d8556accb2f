# A worker that was broken into could present hosts that it was not given

**Found by:** It was on record in [the security review](../security-review.md).

**Showed:** A host that was added to a worker's own copy of the topology joined and served. Enough of those attract the functions of any partition, and outvote its real hosts.

**Cause:** Workers join without the placement nodes being told, so those refused only hosts that they knew to be another's.

**Fix:** A worker's certificate has a digest of its hosts and their partitions. Placement takes hosts that match it, or that its own topology gives that worker.

**Rejected:** Going by placement's topology alone. `upgrade apply` restarts workers first, so it would wait for ever after `hosts_per_worker` was raised, and a worker that was added since is not listed.

**Test:** `test_a_worker_presents_only_the_hosts_that_it_was_given`.

**Cost:** A certificate of an earlier release has no digest, and is believed as before until the authority is replaced.
