# `down` killed runs, stopped nothing, and exited 0

**Showed:** For a worker that ran by `node run`, as under systemd, `node stop`, `down` and `machine restart` left the process running,
killed its runs and reported success.

**Cause:** Only nodes in `cluster.json` were known to be running. Any other was taken for dead, and its leftover sandboxes were killed.

**Fix:** Every node holds a lock on `run/NODE` while it runs (`presence.rs`). The commands ask the kernel who holds it, and refuse to stop a
node that they did not start.

**Test:** `tests/test_folders.py`: `test_a_node_that_systemd_runs_is_seen_and_is_not_said_to_be_stopped`.

**Cost:** A new folder, `run/`. A node that an older program started holds no lock until it is restarted.
