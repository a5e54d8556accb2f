# A forgotten `trust-disk` started a damaged disk

**Showed:** A permit that turned out not to be needed stayed on the disk, and much later started that disk when it was
damaged.

**Cause:** The permit was taken only as the process started, and was obeyed before the disk or the other members were looked
at.

**Fix:** It names the end of the log, counts only for a sound disk that ends there and only if the other two don't commit,
and is deleted whenever the gate opens. It is refused for a node that is running.
It lapses after ten minutes, so that an old copy of the disk can't use it.

**Test:** `test_a_permit_that_was_not_needed_does_not_start_a_damaged_disk_later` in `tests/test_etcd_gate.py`.

**Cost:** A trusted start takes 2 s longer, and a damaged disk can no longer be trusted.
