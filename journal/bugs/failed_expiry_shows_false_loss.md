# A failed expiry showed a false loss

**Found by:** A model that tried suspected bugs.

**Showed:** A full bucket took the deletions and refused their marker. Under a longer retention, reads then said that part of the
log was missing.

**Cause:** The marker was the only record of an expiry. One shard's failure also ended the round.

**Fix:** Each control node keeps the highest horizon that it has had on its disk, and a log that begins before it has lost
nothing. A round goes on to the other shards.

**Test:** `crates/function_logs/src/tests/faults.rs`.

**Cost:** A small write every 15 s.

**Not done, or tried in vain:** Keeping the newest expired segment until the marker is written leaves a gap before that segment.
Writing the marker first would keep a full bucket full.
