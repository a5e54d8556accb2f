# With etcd down, two workers' restarts in turn stopped their partition

**Found by:** A model testing the core of a synchronous invoke.

**Showed:** One of three workers was away for 35 s, and then another restarted. Every invoke got 503 until etcd returned.

**Cause:** After 30 s the owner began a write that took the first off the roster. It stayed in doubt, so the owner also needed a majority of the smaller roster, which was both of the others.

**Fix:** A change of the roster or the ring begins only once etcd has been heard from since it became due.

**Test:** `a_long_absence_while_etcd_is_down_does_not_make_the_next_restart_fatal` in `crates/proof`, with a clause in `crates/sabotage`.

**Cost:** A host joins or leaves one read of etcd later. If etcd fails between that read and the write, the write is still in doubt, and safety still needs both majorities.

**Tried:** Waiting for a read even when the catalog had just changed delayed every drain, and broke two stories. A change that the watch delivers counts as word from etcd.
