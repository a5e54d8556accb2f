# A node that had just lost a partition refused even a cut-off owner's

**Showed:** With two placement nodes, an owner that was cut off from etcd or from a caller soon after it took over kept the partition for
30 s to 10 min, where it should take about 10 s.

**Cause:** The hold-down that keeps a partition from flapping applied to every reason for a hand-over.

**Fix:** It applies only to starvation and surplus. Load can follow a partition from node to node, but a cut in the network can't.

**Test:** `a_node_that_has_just_lost_a_partition_takes_it_back_from_an_owner_that_is_cut_off` in `crates/lease/tests/balance.rs`.

**Cost:** If the nodes are cut off in turn, for over 5 s each, the partition moves each time. So it does if
[its own load makes each owner look cut off](load_that_looks_like_a_cut_moves_a_partition.md).
