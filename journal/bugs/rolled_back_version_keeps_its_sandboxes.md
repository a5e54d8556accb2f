# A version that was rolled back from kept its sandboxes

**Found by:** A model testing the core of a synchronous invoke.

**Showed:** They were still there after 40 idle seconds, where a move stops them after 10.

**Cause:** A version counted as left only if it was in an alias's history. A rollback puts nothing there, nor does the end of a canary.

**Fix:** The owner also notes every version that it sees an alias leave.

**Test:** `a_version_that_was_rolled_back_from_loses_its_idle_sandboxes` in `crates/scheduler`.

**Cost:** It is soft state. After a takeover within those 10 s, the sandboxes get the ordinary keep-alive.
