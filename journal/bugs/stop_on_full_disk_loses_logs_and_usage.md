# A clean stop on a full disk lost lines and counts

**Found by:** A model testing the operator's tools.

**Showed:** Of 101 runs, one line and one count were left after `down` and `up`.

**Cause:** They waited in memory, and there was no room to save them.

**Fix:** A node takes 1 MiB of its disk for counts when it starts, and a worker 4 MiB for lines. If the last save fails, it is
written into that file.

**Test:** `the_last_records_fit_in_the_room_that_was_reserved` in `function_logs/src/sink/wal.rs`.

**Cost:** 5 MiB of disk.

**Not done, or tried in vain:** More than the reserve is still lost, with a notice, and a copy-on-write file system reserves
nothing. `down` does not report it.
