# Shutting a machine out stopped a partition

**Found by** a model testing the operator's tools.

**Showed:** With three of five workers taken out of the file, `authority replace` left the partition without an owner. `status` showed nothing, and `retire` knew no such worker.

**Cause:** Commands saw only the file's hosts, and a new owner needs half of the roster.

**Fix:** `status`, `drain` and `retire` see every host on a roster. A rollout refuses to begin while a removed worker has one, or a removed placement node answers.

**Not chosen:** Draining them unasked. A stolen machine need never finish, and only the operator knows whether to retire it.

**Test:** `test_layout.py::test_no_node_is_restarted_while_removed_ones_hold_a_partition_or_its_hosts`.

**Cost:** One more step in the guide.
