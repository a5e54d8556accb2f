# A lost segment stops the migration of 0.1.0's logs

**Found by** CI, in one run of three.

**Showed:** `test_a_store_that_lost_its_disk_does_not_stand_in_for_one_that_is_down` failed. Its control node kept logging "a segment is missing, so nothing says which batches have been migrated", and the batches stayed in NATS.

**Cause:** The test deletes the bucket's logs after a first migration. Probably another node had by then learned of a segment, which is a race. The migration does not go on without that segment.

**Fix:** None yet, and none was tried.

**Test:** That test, whose body is unchanged. While it is expected to fail, it also guards nothing else.

**Cost:** None.
