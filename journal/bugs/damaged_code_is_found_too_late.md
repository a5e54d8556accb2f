# Damage in the bucket was found only by the read that needed it

**Found by:** It was on record in `docs/bucket.md`.

**Showed:** A zip with a flipped bit went unnoticed until a start failed.

**Fix:** Control nodes read all code that is in use at 1 MB a second, and `status` names what does not open. It can then be mended from a backup, or by uploading it again.

**Test:** `test_damaged_code_is_named_before_anything_needs_it`.

**Cost:** Those reads, with a day between passes.

**Logs and history** are now read in the same way (`test_so_are_damaged_logs_and_history`), and a backup has both.

**One machine's bucket is a single copy.** That cluster has one data disk, on which a second copy would be lost with the first. One would outlast damage to a single file, and was not built. Its second copy is a backup. `test_one_machines_bucket_has_a_second_copy_of_code` is expected to fail.

**A gap in that fix,** found by a model testing the operator's tools: a report lasted an hour and passes are a day apart, so `status` forgot the damage, and no alert fired. A corrupt object is now named until it is replaced or deleted,
and counts as a failure of upkeep meanwhile. The test is `a_corrupt_object_is_named_until_it_is_replaced`.
