# Uploads at the same moment were refused when the stores' disks fell behind

**Showed:** Of 36 tenants' simultaneous uploads of 4 MB, four got 503 during one sync of 2 s. The lab had gone from 64 uploads at
once to 8 to avoid it (A30).

**Cause:** Nothing bounded the chunks on their way to a store, and NATS refuses what is beyond 128 MiB in a stream's queue.

**Fix:** All control nodes together have at most 64 chunks on their way, and a write's patience starts with its turn. The lab is
back to 64 uploads at once, and no longer deletes its files in parallel, which had not helped.

**Test:** `test_many_tenants_can_upload_at_once_while_the_stores_disks_are_slow` in `tests/test_control_faults.py`.

**Cost:** With two control nodes, each stores eight large zips at a time, and others wait.
