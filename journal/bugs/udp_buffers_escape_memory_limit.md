# Unfinished UDP datagrams escaped the memory limit

**Showed:** A function of 128 MB held 320 MB in 5,100 sockets.

**Cause:** UDP's send side is charged to no cgroup, and sockets were unlimited.

**Fix:** When the machine loses memory, `kernel_memory.rs` kills a sandbox that has over sixteen sockets for each MB of its limit, or twice that limit in its queues. `MSG_MORE` stays allowed, since TCP programs use it.

**Test:** `test_a_sandbox_with_thousands_of_unfinished_datagrams_is_killed`.

**Cost:** None.

**Tried:** Having init see the calls, which stops the excess at once. But a call that waits for init can be interrupted by a signal, so SQLite, `socket` and `setsockopt` now and then failed with `EINTR`.
