# 5,001 stuck records were shown as `OK`, with a lag of 1

**Found by:** A model testing the triggers.

**Showed:** One record always failed while another partition was busy.

**Cause:** Any lane's success cleared the mapping's one problem. A lane that retries never fetches, so it never saw its
partition's end move.

**Fix:** Each partition's reads and runs, each FIFO group, the commits, the deletions and the waits have a problem of their own,
and the mapping is failing while any is. Every 5 s the ends of partitions that have not fetched are asked for.

**Test:** `test_a_stuck_partition_and_its_lag_are_shown_though_another_succeeds` in `tests/test_mapping_progress.py`.

**Cost:** One connection every 5 s to each leader of a partition that is held up.
