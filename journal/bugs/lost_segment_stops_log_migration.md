# A lost segment stopped the migration of 0.1.0's logs

**Found by** CI, in one run of three.

**Showed:** `test_a_store_that_lost_its_disk_does_not_stand_in_for_one_that_is_down` failed. Its control node kept logging "a segment is missing, so nothing says which batches have been migrated".
The batches stayed in NATS, and so no log of the cluster could be read.

**Cause:** A holder refused migrated batches while its chain had a gap, or a damaged segment, lest it store one twice.

The test met that by accident. To get a cluster that had moved nothing, it let the move finish and then deleted the bucket's logs and the control nodes' disks. But while one control node is away, the other
tells etcd where each log ends, once a second. If that fell between the two stops, the cluster rightly knew that it had lost confirmed segments.

**Fix:** Batches that only an unreadable segment may have are taken again. A line's place in a read is its time and number, so two copies are given once.

That can't make the old test pass every time, since a read across a known loss must get 503. It now keeps the first move from happening, and has the same assertions.

**Test:** `test_the_move_goes_on_though_the_bucket_has_lost_what_was_moved_before`, and `a_migration_goes_on_without_a_missing_segment_and_repeats_no_line_when_it_returns`.

**Cost:** A client that follows a log gets such a line again, if it had read it before the segment was lost.
