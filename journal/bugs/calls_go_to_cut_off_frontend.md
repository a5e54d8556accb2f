# Functions' calls stayed with a front-end that could not serve them

**Found by:** a model checking a record of the whole cluster.

**Showed:** One of three front-ends was cut off from the placement nodes, and clients used the others. But 7 of 24 functions that called another timed out. With it cut off from the stores, 4 of 24 failed to send an event, after all of their SDK's retries.

**Cause:** Functions' connections pass no load balancer, and [were steered away](cut_off_frontend_fails_others_functions.md) only from a front-end that lacked etcd.

**Fix:** `steering.rs` does the same while a front-end is linked to no placement node, and for 5 s after it failed to store an event. An invoke without an owner fails only at its timeout, so a front-end that loses its last
placement node also closes functions' connections at once, each after its answer.

**Test:** `test_functions_leave_a_frontend_that_is_cut_off`.

**Cost:** While every front-end is in that state, a function's new connection takes half a second longer. Calls that arrive before the links are found dead still wait, and an event's first try still fails.
