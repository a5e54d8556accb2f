# A zip with a zeroed sector was never repaired

**Showed:** A store with 4 KiB zeroed in a zip still lacked it after 80 s, and had reopened all its streams 12 times.

**Cause:** Storing the new chunk deleted the old, whose checksum failed. The server took that for a write error, and reopening
left the bad message where it was.

**Fix:** Files are mended at every start and at every reopening: see
[repaired_log_is_cut_at_next_restart](repaired_log_is_cut_at_next_restart.md).

**Test:** `tests/test_damaged_stores.py`: `test_a_store_that_is_called_whole_has_its_code[sector]`.

**Cost:** A reopening, as after a full disk, now reads the whole disk (reasoned).
