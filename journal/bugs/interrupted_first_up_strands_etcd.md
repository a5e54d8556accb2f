# Ctrl-C during a new cluster's first `up` can leave it unable to start

**Found by** a model testing the fixes to killed commands.

**Showed:** After SIGINT at 0.16 to 0.18 s, etcd waited at its gate for good, in 3 of 3 tries. Five other times were fine. The cluster has no data yet, so its folder can be deleted.

**Cause:** An interrupted `up` stops its nodes. A member has then used its permit to start empty, and has no log yet.

**Fix:** None yet, and none was tried. Keeping the permit until the member has a log should do.

**Test:** None.

**Cost:** None.
