# Unaccepted connections escaped the memory limit

**Showed:** A function of 128 MB held 340 MB on 5,000 connections that it never accepted.

**Cause:** A connection joins a cgroup only when it is accepted.

**Fix:** Init refuses a loopback connection with `ENOBUFS` when the sandbox's network has eight sockets for each MB of its memory (`helper/socket_budget.rs`). The kernel's own count includes those without descriptors. `SO_RCVBUF` and `SO_RCVLOWAT`, which such a connection inherits, do nothing.

**Test:** `test_a_sandbox_has_eight_sockets_for_each_megabyte`.

**Cost:** A function of 128 MB can have about 500 connections to itself.
