# After etcd was set back, nodes answered from changes that were gone

**Found by** a model testing the operator's tools.

**Showed:** After `trust-peer`, a lost revocation could be neither seen nor repeated, and the key worked again after a restart.

**Cause:** A mirror noticed only if a probe found etcd's revision below its own. Writes could pass that first.

**Fix:** Each watch begins with the mirror's last transaction. If two members have another in its place, the node exits, as after a restore.

**Not chosen:** A new incarnation with each permit would also restart every node when nothing was lost.

**Test:** `test_etcd_gate.py::test_a_node_notices_that_etcd_was_set_back_though_it_has_since_passed_the_nodes_revision`.

**Cost:** One transaction is sent again with each new watch. The node serves its old copy until two watches are back.
