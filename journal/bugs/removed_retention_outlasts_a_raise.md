# A removed retention erased lines that the cluster's would have kept

**Found by:** A model testing stored data, by reading.

**Cause:** "The longer of the two" was decided at `DeleteRetentionPolicy`. If `log_retention_hours` was later raised above the removed retention, that went on ending lines. If it was lowered, the removed one had been forgotten.

**Fix:** A removed retention is always remembered, and applies only to lines that are past the cluster's.

**Test:** `a_removed_retention_keeps_lines_past_the_clusters_and_ends_none_within_it`. No cluster test has lines that are a day old.

**Cost:** None.
