# Finished events behind a dead letter kept small disks full

**Showed:** On disks of 100 MB, with no fault, each tenant had one tiny dead letter. After 977 events that all succeeded, every event got 503 until the letters were purged. Nothing was lost.

**Cause:** A shard was compacted only once it held 32 MiB of garbage, so eight could keep 256 MiB behind their oldest dead letters. A full disk then took no event that might have set a compaction off.
And a compaction copied for as long as there was garbage, up to 8 MiB, even if that meant copying one letter thousands of times.

**Fix:** The slack is 1 MiB, and a compaction copies no more than the shard needs.

**Test:** `test_finished_events_behind_dead_letters_do_not_keep_the_disks_full` in `tests/test_event_faults.py`.

**Cost:** A shard's oldest events are copied forward sooner. It is still no more than a byte copied for each byte that is freed.

**Bugs in the fix:** An error that was not UTF-8 was kept at three times its size. So 6,000 such letters looked like garbage, and an idle cluster compacted them for ever, at 160 MB a second. It had taken some 130,000 before.
The error is now cut after its conversion (`an_error_that_is_not_text_takes_no_more_room_than_one_that_is`). Letters that an older version stored keep their size until they are purged.
