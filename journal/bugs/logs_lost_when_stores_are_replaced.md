# Replacing the stores' disks one at a time lost all logs

**Showed:** Three disks were replaced in turn, each after the gauges said whole. `lanternfish logs` then gave none of 50 lines.

**Cause:** Nothing copied logs.

**Fix:** Whenever a store connects, control compares the stores' counts of batches by subject. For each log that differs it reads
the batches' IDs and copies what a store lacks. `lanternfish_code_store_whole` now waits for that too. A store can be searched
only by time of arrival, so copies go under subjects of their own (`log.late.`), which readers go through to the end.

**Test:** `test_lines_outlive_the_replacement_of_every_disk_in_turn` in `tests/test_log_store.py`.

**Cost:** When a control node starts or a store connects, control reads every log that differs, and the gauge is 0 for all stores
meanwhile. Each page of a log reads all of that function's copies, until they expire. A copy's age counts from when it was made,
so it may take room for up to twice the retention, though it is not shown. An older control node does not see copies.
