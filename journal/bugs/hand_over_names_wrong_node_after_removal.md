# `hand-over` named the wrong node after one had left the file

**Found by** a model testing the operator's tools.

**Showed:** With `placement-0` removed and only control restarted, a hand-over gave up after 30 s.

**Cause:** The order and the partition's record name a node by its place in a list, and nodes had different lists.

**Fix:** The order is sent only over the heir's own link, and the owner is the node that claims the partition over its link.

**Not chosen:** Numbering nodes by name would give two the same number during an upgrade, in a cluster whose numbers have gaps.

**Test:** `test_layout.py::test_a_partition_goes_to_the_node_that_is_named_though_nodes_have_different_files`.

**Cost:** Each look waits for the placement nodes' answers. The place in the list still orders bids, and names the last owner in `status` while none answers.
