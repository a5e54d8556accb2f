# A damaged store confirmed writes that it could not read back

**Showed:** After one bit flipped in a sequence number, a store acknowledged every write and gave none back, yet was called whole.
With two such stores and the third down, events that got 202 did not run.

**Cause:** The server marked the gap up to the false number as deleted, cut the file, and kept the marks, so later messages were
born deleted.

**Fix:** The server never sees such a record at its start: see
[repaired_log_is_cut_at_next_restart](repaired_log_is_cut_at_next_restart.md). If it meets one while it runs, it is
[reopened](running_store_drops_events_unnoticed.md).

**Test:** `tests/test_damaged_stores.py`: `test_stores_with_a_damaged_sequence_number_give_back_what_they_confirm`.

**Cost:** None of its own.
