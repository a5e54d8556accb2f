# Two functions' provisioned sandboxes were `READY`, but could not be used together

**Found by:** A model testing the fixes to invokes.

**Showed:** After a drain, 7 of each were on one host whose allowance was 8. Six of 14 invokes started cold.

**Cause:** Each version's count was compared with its whole pool's allowance.

**Fix:** A pool's provisioned versions divide the allowance, in the order of their IDs. The rest are misplaced: they are replaced on other hosts, and leased last.

**Test:** `the_provisioned_sandboxes_of_two_functions_in_one_pool_can_be_used_together` in `crates/proof`.

**Cost:** The status follows within a sweep, which is half a second.
