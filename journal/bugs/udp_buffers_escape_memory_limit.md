# Unfinished UDP datagrams escaped the memory limit

**Showed:** A function of 128 MB held 320 MB in 5,100 sockets.

**Cause:** UDP's send side is charged to no cgroup, and sockets were unlimited.

**Fix:** Init refuses a UDP socket or a loopback connection with `ENOBUFS` when the sandbox's network has eight sockets for each MB of its memory (`helper/kernel_objects.rs`). The kernel's own count includes those without descriptors. `MSG_MORE` stays allowed, since TCP programs use it.

**Test:** `test_a_sandbox_has_eight_sockets_for_each_megabyte`.

**Cost:** A function of 128 MB can have about 500 connections to itself. Making a UDP socket takes a round trip to init, and can be interrupted by a signal, as `connect` can.
