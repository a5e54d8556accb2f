# Logs that outran trimming pushed out other tenants' lines

**Showed:** While no control node ran, or when tenants printed a quarter of the store between two rounds, a quiet tenant's stored
lines vanished with no notice.

**Cause:** A stream at `max_bytes` deleted its oldest messages.

**Fix:** The stream refuses new messages instead. Workers hold them, as when the stores are down, and drop the loudest tenant's
first, with a notice. The fair share lost its floor of 256 KiB by this, and [has it again](many_logs_are_cut_below_their_floor.md).

**Test:** `test_a_flood_that_outruns_trimming_pushes_out_nobody_elses_lines` in `tests/test_log_store.py`.

**Cost:** Availability: a full store takes nobody's lines until a control node has trimmed it.
