# A front-end that woke ran invokes whose deadlines had long passed

**Showed:** Invokes with a timeout of 2 s began 10 s after they were sent. The documents admitted this (A2), and that a new
connection's wait to be read did not count (A3).

**Cause:** An invoke's timeout counted from when the front-end read it.

**Fix:** `admission/arrival.rs` takes the arrival from the kernel (`TCP_INFO`), and
what has waited for over half its timeout gets 503, so that no run is cut short for it. The kernel knows
only the age of a connection's newest bytes, which says too little of an HTTP/2 request that others followed, or of a body that
did not fit in the socket. So each thread also notes its own stalls, and refuses an invoke that may have waited for
that long. A stopped process can't answer, so the answer is still late: only a client or a load balancer can time
that out.

**Test:** `tests/test_paused_frontend.py`.

**Cost:** One more system call for each invoke and each connection. After a stall of over half a function's timeout, its HTTP/2
invokes on older connections get 503 for another 250 ms.
