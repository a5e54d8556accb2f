# A much-watched socket stalled the worker

**Showed:** A function put its standard output in 200,000 epoll watches and printed 100 bytes. The worker stood still for seconds, and its guard killed every tenant's sandboxes.

**Cause:** Reading or writing a socket wakes all that wait on its other end, in the caller's thread. Tenant code held the other end of the worker's sockets for output, for the channel and for port 902.

**Fix:** The sandbox's init holds those ends, and copies (`helper/bridge.rs`, `helper/api_proxy.rs`). It is in the tenant's cgroups, so the tenant pays. It holds a reply back until what was printed before it has been passed on. The worker's defences against descriptors and unread events are gone, since neither can reach it.

**Test:** `test_the_tenant_pays_for_waking_a_socket_that_it_has_made_costly`, for each of the three sockets, in ordinary sandboxes and in clones.

**Cost:** Two more hops for each invoke (about 150 µs at the median, from 300, on a busy machine), a copy of each payload, and one of the sandbox's 256 threads (two once it has called the API). What a sandbox prints in the instant before it is killed may be lost.
