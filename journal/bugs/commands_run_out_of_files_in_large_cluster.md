# `status` ran out of open files in a large cluster

**Showed:** With 1,200 workers and a shell's 1,024 files, `status` and `worker drain` asked "Is the cluster up?"

**Cause:** They dialled every node at once, and kept the connections. So did `doctor`, `runtime add` and the checks of a rollout.

**Fix:** All of them ask through one function, which has at most a quarter as many calls under way as files are allowed, and keeps no connection. Raising the soft limit would not have helped where the hard one is low.

**Test:** `test_status_asks_more_nodes_than_it_may_have_open_files`.

**Cost:** With 1,024 files, each 256 silent nodes add one timeout.
