# Log lines were confirmed and never stored

**Found by:** A model testing the bucket.

**Showed:** With a bucket that throttled or was full, and a shard that changed hands, up to 682 of 4,841 lines were lost with no
notice (`control_start_with_full_bucket_loses_lines` too).

**Cause:** The appender marked a batch in its ledger before the segment was committed. When another node took the shard, the
commit gave up, but the appender went on to the worker's resend, found it in the ledger, and confirmed it.

**Fix:** `Appender::write` takes the appender by value and returns it only after the commit, so a ledger with an uncommitted batch
can't be used again. The other writers were read for the same mistake. Usage's intake confirms after its write and keeps no
memory. Merges, usage's rounds and backups read back before they delete or go on. The sweeper's adoption of strays and the logs'
migration go through the appender, so they had the bug and share the fix.

**Test:** `crates/function_logs/src/tests/faults.rs`. One test sets the race up. The other is seeded: it refuses, delays, repeats,
loses the answer of or lands late each call in turn, while another node takes the shard. Without the fix it lost a line at "Refuse
at call 13".

**Cost:** None.
