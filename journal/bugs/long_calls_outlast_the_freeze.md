# Long system calls outlast the freeze

Open

**Showed:** 200 threads each began a read of 2 GB as the handler answered, and used 1.5 cores from 2 to 4 s afterwards.

**Cause:** Freezing and killing take effect only when a call returns, and from Linux 6.18 so does a quota.

**Fix:** Not fixed. Nothing outside the kernel can end such a call, so it would have to be refused, and the calls that do it are ordinary ones. It loses no data and gives no wrong answer. The time is within the tenant's share of the CPU, and ends by itself.

**Test:** `tests/known_bugs/sandbox/long_calls_outlast_the_freeze.py`, which is expected to fail.

**Cost:** None.

**Tried:** Bounding the calls. With `RLIMIT_FSIZE` at 512 MB, which is the least that `/tmp` needs, and with no `iovec` at all, 240 threads that each made a plain `pread` of a whole file of holes kept a core busy until 9 s after the answer. Their buffer was 16 MB, mapped 32 times, so the limit on memory does not bound it either. Reads of 16 MB had ended within 2 s. But the filter can only refuse a read, not shorten it, and refusing those of over 16 MB would break `read()` of any large file in Python or Node. Passing them to init would make it copy all that is read. Idle priority would only favour the tenant's own other sandboxes.
