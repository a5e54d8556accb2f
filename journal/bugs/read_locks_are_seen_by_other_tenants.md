# A read lock on a runtime's file can be seen by another tenant

Open.

**Showed:** One tenant's handler took an `fcntl` read lock on a byte of its interpreter, and another tenant's found it with `F_GETLK`. So two tenants that both want to can signal to each
other. Nobody can be held up, since no sandbox can take a write lock on such a file.

**Cause:** An image is a bind mount of the same inodes in every sandbox.

**Test:** `test_a_read_lock_on_the_interpreter_is_not_seen_by_another_tenant`, expected to fail.
