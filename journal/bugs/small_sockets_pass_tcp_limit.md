# Many small sockets passed the limit on TCP buffers

**Showed:** 5,760 sockets held 351 MB against a limit of 128.

**Cause:** The kernel always allows one packet in each queue, and cgroup v1 kills nothing for that.

**Fix:** Init refuses a loopback connection with `ENOBUFS` when the sandbox's network has eight sockets for each MB of its memory (`helper/socket_budget.rs`). The kernel's own count includes those without descriptors. Outbound connections are not counted, so `kernel_memory.rs` also kills a sandbox whose queues hold twice its limit.

**Test:** `test_a_sandbox_has_eight_sockets_for_each_megabyte`.

**Cost:** A function of 128 MB can have about 500 connections to itself.
