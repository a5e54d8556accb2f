# A node that was moved left its secrets behind

**Showed:** After a control node was moved off a worker's machine by the guide's steps, that machine still had `seal.key` and a working
`operator.json`.

**Cause:** Copying a folder over the old one removes nothing, and only `up` removed lost nodes' credentials.

**Fix:** Any node that starts, and `machine start` and `restart`, remove the credentials of nodes that have left the machine. `doctor` names
those that are still there.

**Test:** `tests/test_folders.py`: `test_a_node_that_is_moved_leaves_no_secret_behind`.

**Cost:** None.
