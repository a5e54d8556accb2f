# A read lock on a runtime's file can be seen by another tenant

Open.

**Showed:** One tenant's handler took an `fcntl` read lock on a byte of its interpreter, and another tenant's found it with `F_GETLK`. So two tenants that both want to can signal to each
other. Nobody can be held up, since no sandbox can take a write lock on such a file.

**Cause:** An image is a bind mount of the same inodes in every sandbox, and so is the root that it is mounted on.

**Tried:** Mounting the image and the code as overlays, which have inodes of their own. That hid a lock on the interpreter, for 0.1 MB a sandbox, or 0.7 MB with the AWS SDK loaded. But the
same signal then went through a lock on `/`, so each sandbox would need a root of its own too, and that was not built. Having init answer `F_GETLK` would not do either: it must let the call through
for a file in `/tmp`, and another thread can swap the descriptor meanwhile.

**Test:** `test_a_read_lock_on_a_shared_file_is_not_seen_by_another_tenant`, expected to fail.

Closing this would not keep two willing tenants apart. The same files' page cache is [as good a channel](../../docs/security.md#the-threat-model).
