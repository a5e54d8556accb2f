# After a repair, trimming deleted a log's newest lines and kept its oldest

**Showed:** One store missed some lines, every disk was later replaced in turn, and then the log passed its quota a little. All 6 recent
bursts were gone from every store, and all 28 old ones stayed. When a store returned with an old disk, the two sound ones deleted 40 of
their 42 current bursts to keep what the repair brought back.

**Cause:** Trimming took a log's late batches to be stored in order of age. [Repair](logs_lost_when_stores_are_replaced.md) stores them in any order.

**Fix:** A trim reads all of the log's late batches and sorts them by age. Those that a purge can't take are deleted one by one.

**Test:** `test_the_oldest_lines_go_first_in_whatever_order_a_repair_stored_them` in `tests/test_log_store.py`.

**Cost:** That reading, which [has no time limit](slow_trim_deletes_newer_lines.md).
