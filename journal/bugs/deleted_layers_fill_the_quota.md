# Deleted layers filled an account's quota for good

**Found by:** a model testing limits.

**Showed:** After 500 layers had been published and deleted under new names, the next was refused, with none left to delete.

**Cause:** A deleted layer stays on record, so that its numbers are never used again, and the quota counted the records.

**Fix:** At the quota, the deleted layer with the lowest number is forgotten. One record keeps the highest forgotten number, and any name that is not on record goes on from there.

**Rejected:** Sharing the functions' record of used numbers, since deleting many functions would then make a new layer skip numbers. And counting only live layers, which lets records that nobody can delete fill the account's share of the catalog.

**Test:** `test_deleted_layers_leave_room_for_others_and_their_numbers_are_never_used_again`.

**Cost:** Once an account has used over 500 names, its new layers don't begin at 1. It waits for `upgrade finish`.
