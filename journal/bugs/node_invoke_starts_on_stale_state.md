# A Node invoke began before its event loop had caught up

**Showed:** Three of six invokes took a pooled connection that the server had closed, or served a price whose expiry timer was a second overdue.

**Cause:** The handler was called straight after the blocking read, so the loop had had no turn since the last reply.

**Fix:** The loop takes a whole turn between the read and the handler. It does so even if the read did not block, because a timer may have fallen due while the last handler computed.

**Test:** `a_node_invoke_begins_after_the_timers_that_were_due`, in the sandbox crate.

**Cost:** Two more turns of the loop in each invoke. Two turns took 3 µs of CPU in a warm Node outside a sandbox.
