# Open: no warning for a worker that has never reached a control node

**Found by:** A model testing the fixes to stored data.

**Showed:** A new worker whose firewall lacked that port served 20 invokes, and `usage` gave 0 with no warning.

**Cause:** It has no watermark, so nothing says since when its counts are overdue.

**Fix:** None yet. The owner would have to give the time of a host's first lease, beside its last.

**Test:** `a_worker_that_has_never_been_heard_is_overdue` in `crates/usage/src/tests.rs`, expected to fail.
