# Long system calls outlast the freeze

Open

**Showed:** 200 threads each began a read of 2 GB as the handler answered, and used 1.5 cores from 2 to 4 s afterwards.

**Cause:** Freezing and killing take effect only when a call returns, and from Linux 6.18 so does a quota.

**Fix:** Not fixed, and not shown to be impossible. It loses no data and gives no wrong answer. The time is within the tenant's share of the CPU, and ends by itself.

**Test:** `tests/known_bugs/sandbox/long_calls_outlast_the_freeze.py`, which is expected to fail.

**Cost:** None.

**Tried:** Nothing was built. The filter can't see the lengths in an `iovec`, and passing every `readv` through init would slow every runtime. Idle priority would only favour the tenant's own other sandboxes. `RLIMIT_FSIZE` might shorten this script's reads of holes, and was not tried.
