# Ctrl-C during a new cluster's first `up` can leave it unable to start

**Found by** a model testing the fixes to killed commands.

**Showed:** After SIGINT at 0.16 to 0.18 s, etcd waited at its gate for good, in 3 of 3 tries. Five other times were fine. The cluster has no data yet, so its folder can be deleted.

**Cause:** An interrupted `up` stops its nodes. A member has then used its permit to start empty, and has no log yet.

**Fix:** The permit counts until the member's log has an entry, and the gate wipes what the first start left before that. The companion removes the permit once its member answers, and so does any other way through the gate.
That is as safe as before, since an old copy of a disk could always bring a permit back: it counts only while no peer has had a write.

**Test:** `a_new_cluster_starts_after_a_first_start_that_left_no_log`, in the engines' tests.

**Cost:** None.
