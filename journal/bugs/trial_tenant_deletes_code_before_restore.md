# One trial tenant had all the old tenants' code deleted

**Found by:** A model that tried suspected bugs.

**Showed:** etcd was lost and the bucket kept. After one tenant was created, every old zip was collected.

**Cause:** The collector took "has no tenants" for "awaits a restore".

**Fix:** Before its first collection, each incarnation of etcd records in the bucket the blobs that it found and does not name. It
never collects those. A restore clears the record, so the code that it brings back is collected once it falls out of use.

**Test:** `tests/test_restore_checks.py`.

**Cost:** Code that is unused at an upgrade from 0.3, or that a restored backup does not name, stays in the bucket. Its keys are
only in backups.
