# A worker's old disk billed runs twice

**Found by:** A model that checked a record of clients' calls.

**Showed:** 100 runs were billed as 199 after a copy of the disk was put back.

**Cause:** Unsent rows were saved with no batch ID, and each life numbered them anew.

**Fix:** Rows get the source of their batch IDs before they are first saved. A life that inherits rows seals them under that
source, and adds none. The first copy to arrive counts.

**Test:** `crates/usage/src/tests/faults.rs`.

**Cost:** The spool has a new part, which is used from `upgrade finish` on.

**Not done, or tried in vain:** Sealing a shipment at each save would have kept 20 times the rows in an outage.
