# A paused control node failed its successor's pull

**Found by:** a model testing access and container images.

**Showed:** A node was paused past its lease, and the registry dropped its connection. When it woke, it made the version `Failed` for good, while its successor's pull was going well.

**Cause:** The lease named no holder, so any node could renew it or record a failure.

**Fix:** A lease's end is its fencing token. A takeover writes a later one, and a node that finds a later one than its own neither renews nor records a failure. Any node may record a success, since the digest fixes the image. The stored record is unchanged.

**Test:** `test_a_node_that_has_lost_its_lease_cannot_fail_the_pull`.

**Cost:** Nothing.
