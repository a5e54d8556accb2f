# A worker that nobody can tell of a replaced runtime starts the old image

Open.

**Showed:** The placement node was cut off from etcd and the worker was paused. `runtime add` returned, all stores were killed, and the worker woke. It started the old image.

**Cause:** No node that the worker can reach knows of the change.

**Tried:** [Placement nodes tell workers of the list](worker_without_stores_starts_replaced_runtime.md), which covers all but this. To the worker, this case looks just like an outage of etcd and the stores with no change.
Refusing then would fail the cold starts that are promised to go on without the control plane.

**Test:** `test_nor_does_one_whose_placement_node_has_missed_the_change_too` in `tests/test_added_runtimes.py`, expected to fail.

**Cost:** None.
