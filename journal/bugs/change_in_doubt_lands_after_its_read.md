# A change that was in doubt could land after it had been read back

**Showed:** A commit was held up on its way to etcd, and the client was told "may or may not have been saved; read it back". It read the
old value through another control node, and then the commit landed.

**Cause:** A commit that gets no answer stays valid until the tenant's record is next written. Only the node that sent it knew of it,
and that node is the one that is cut off, paused or dead.

**Fix:** A write-ahead intent. Control first writes `intent/TENANT`, then asks whether the client still waits, and then sends the commit,
which requires that intent and deletes it. If the first write fails, nothing was changed. A read that finds an intent waits 3 s for
it to go, and then deletes it, after which the commit can't land. This covers functions, layers, keys and the list of tenants. `status`,
the console's overview and the list of log groups were left out at first, since they must answer while etcd is down. They now settle too while it is in reach, and otherwise show the last snapshot.
An invoke settles nothing: it sees the change once that lands.

**Test:** `test_what_is_read_back_after_a_change_in_doubt_stays_true` and the next, in `tests/test_control_faults.py`.

**Cost:** One more write to etcd for each change: the median of 300 took 21 ms against 16, in turns on a busy machine. A read waits for a change that it could show and that is being committed, and the
first after an abandoned one takes 3 s. Reads can [cancel a change that is slower still](reads_starve_a_slow_change.md). A new kind of record, which older nodes ignore.
