# Deploying an image again did not mend a damaged part, and one bad object stopped every backup

**Found by:** A model testing the operator's tools.

**Showed:** With one bit of a part flipped, invokes got 503, and the same image deployed as `Successful` without mending it. A backup failed for all tenants with "a chunk is damaged".

**Cause:** Stored parts and bytecode were reused if their sizes were right. A backup stopped at the first code that it could not read.

**Fix:** A stored image is read and checked before it is used again, and so is bytecode. A pull compares each part that the bucket has. A backup names what is lost, and its tenant, and saves the rest; its restore goes on without exactly that.
It still fails if all code is lost, or if most NATS servers, which may have the object, are down.

At first a rollback to an image that only published versions had went by sizes, and one NATS server that was down failed the backup. A second such model showed both.

**Test:** `test_deploying_an_image_again_stores_the_parts_that_the_bucket_has_lost` and `test_one_tenants_bad_zip_is_named_and_stops_no_backup_or_restore`.

**Cost:** Those reads, for which a rollback by UpdateFunctionCode waits too. What a worker finds damaged is named only once a control node has read it too.
