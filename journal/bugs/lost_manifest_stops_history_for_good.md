# A lost manifest stopped a shard's history for good

**Found by:** A model testing the bucket.

**Showed:** Reads of later minutes got 503, and `usage` failed for all tenants.

**Cause:** A node refused any manifest older than the newest that it had seen.

**Fix:** A round spares all that its parent needs, so the manifest before the newest has every count, with the intake. A node
falls back to that one if the newest is lost or corrupt, and still refuses any older one.

**Test:** `crates/usage/src/tests/faults.rs`.

**Cost:** None.

**Not done, or tried in vain:** A shard that loses both of its manifests still can't be read or backed up.
