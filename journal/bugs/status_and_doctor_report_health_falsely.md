# `status` and `doctor` misreported nodes

**Showed:** Another web server on a node's port made `status` call that node ready and `doctor` pass the port. A node that systemd had taken
over was said to have died.

**Cause:** Any answer on the port counted as the node's, and a dead recorded pid as a dead node.

**Fix:** `/ready` names its node, and the name is checked. A node's lock ([as for `down`](down_kills_runs_and_stops_nothing.md)) says
whether it runs.

**Test:** `tests/test_folders.py`: `test_another_program_on_a_nodes_port_is_not_taken_for_the_node`,
`test_a_node_that_systemd_runs_is_seen_and_is_not_said_to_be_stopped`.

**Cost:** `/ready` has a new body.
