# A damaged `unsent-counts` discarded two sound snapshots

**Found by:** a model reading the code.

**Showed:** The worker started with no unsent counts, and then removed the snapshots. Those runs were never billed.

**Cause:** The reader returned the file's error before it looked at the snapshots. A failed rename of a whole draft did the same.

**Fix:** It takes the newest whole one of the file, its draft and the two snapshots, and reports the damage. Every copy has its rows' batch IDs, so an older one counts nothing twice.

**Test:** `a_damaged_spool_leaves_the_snapshots_their_counts`.
