# Commands that were killed could not simply be run again

**Found by** a model reading the commands, for a test that kills each after each of its steps.

**Showed:**

- Nodes that a killed `up`, `node start` or rollout had started were "run by another program", so no command would stop or restart them.
- A new cluster's folder was taken for one machine of many, or its etcd was never allowed to start empty.
- After `up --partitions`, the new partition never got an owner.
- A second `key rotate` left the operator's first key working, and did not say so.
- `up` failed just after an interrupted `down`, as it took nodes that were stopping for running ones. A model testing the other fixes found that.

**Cause:** Each command acted first, and recorded that later or only in its memory.

**Fix:** A node waits until its pid is recorded. `up` writes the file that ends a cluster's newness last, and marks a restart that is due. It first waits for nodes that were told to stop. A rotation lists the keys that it has still to revoke.

**Test:** `test_cut_commands.py`. Orders to workers, zones and partitions, `configure`, `backup`, `restore`, `tenant delete` and `deploy` held already.

**Cost:** A shell's start for each node.

`tenant create` and `key create` print their secret once, so a repeat can't show it. `rollback` goes back once more, as its manual says. A tenant's `key rotate` keeps no file: it has finished only once it prints "Revoked".
