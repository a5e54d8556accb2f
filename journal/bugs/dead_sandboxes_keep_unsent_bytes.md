# Dead sandboxes kept their unsent bytes

**Showed:** Four runs left 298 MB queued for a server that never read, long after their function was deleted.

**Cause:** Outbound connections are in the machine's network, and nothing ended them.

**Fix:** The janitor resets the connections that were made in a vacated cgroup: after 3 s, or at once if they hold over 4 MB. So does whoever removes a dead worker's cgroups. A cgroup is not used again while it has socket buffers. It needs root and `CONFIG_INET_DIAG_DESTROY`, and logs a warning otherwise.

**Test:** `test_what_a_dead_sandbox_has_not_sent_is_dropped`.

**Cost:** Bytes that a peer has not taken by then are lost.
