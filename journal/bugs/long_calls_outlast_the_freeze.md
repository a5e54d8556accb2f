# Long system calls outlast the freeze

Fixed where a kill ends such calls, as on Linux 7.3. Open where it does not.

**Showed:** 200 threads each began a read of 2 GB as the handler answered, and used 1.5 cores from 2 to 4 s afterwards.

**Cause:** Freezing and killing take effect only when a call returns, and from Linux 6.18 so does a quota.

**Fix:** The worker watches a sandbox until it has frozen, and kills one that uses 500 ms of CPU meanwhile. The first script's 1.5 cores became 0.00, in two runs.
We had thought that a kill could not help. On Linux 7.3, 100 threads in such reads used under 20 ms more after `SIGKILL`, whether their buffer was private or shared.
On Debian's 6.1, in an emulator, the worker's kill came in time, and the 120 reads then took 17 s or more to end. There `process_mrelease` might end reads into private memory, by making them fault, but it spares shared memory.

**Test:** `test_a_sandbox_whose_system_calls_outlast_its_freeze_is_killed`, which failed before. It allows 1.8 s of CPU from the order to freeze on. With a whole core, that is about the first script's 0.3 cores from 2 to 4 s after the answer.
On every kernel, the kill must be sent within that. Before 7.3, only the time until the sandbox is dead is expected to fail.

**Cost:** Two more readings for each freeze. A function that leaves a read of gigabytes running has a cold start next.

**Tried:** Bounding the calls. With `RLIMIT_FSIZE` at 512 MB, which is the least that `/tmp` needs, and with no `iovec` at all, 240 threads that each made a plain `pread` of a whole file of holes kept a core busy until 9 s after the answer. Their buffer was 16 MB, mapped 32 times, so the limit on memory does not bound it either. Reads of 16 MB had ended within 2 s. But the filter can only refuse a read, not shorten it, and refusing those of over 16 MB would break `read()` of any large file in Python or Node. Passing them to init would make it copy all that is read. Idle priority would only favour the tenant's own other sandboxes.
