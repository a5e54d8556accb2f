# No warning for a worker that had never reached a control node

**Found by:** A model testing the fixes to stored data.

**Showed:** A new worker whose firewall lacked that port served 20 invokes, and `usage` gave 0 with no warning.

**Cause:** It had no watermark, so nothing said since when its counts were overdue.

**Fix:** A control node that starts gives each worker that has no watermark one of that minute. The owner's record of a first lease would have been more exact, but is lost with the owner.

**Test:** `a_worker_that_has_never_been_heard_is_overdue` in `crates/usage/src/tests.rs`.

**Cost:** The warning also covers the minutes before the worker's first lease. A control node knows of an added worker only once it has been restarted with the new cluster file.
