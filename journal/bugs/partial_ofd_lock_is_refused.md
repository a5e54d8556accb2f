# An open file could not lock part of itself

**Showed:** `F_OFD_SETLK` on one byte of a file in `/tmp` got `ENOLCK`. It had worked at 7454c13.

**Cause:** The [bound on locks](byte_range_locks_escape_memory_limit.md) allowed an open file only one lock, on all of it, because the worker can't find
the locks of a file that has been mapped and closed.

**Fix:** Init makes these calls anyway, so it counts the file's locks before and after each. An open file's first lock is free, since the sandbox is charged more
than that for the file. Further ones come out of 10,000 for the sandbox, and go back when they are unlocked.

**Test:** `test_an_open_file_can_have_locks_of_its_own` and `test_locks_that_are_hidden_behind_mappings_are_bounded`.

**Cost:** Two reads of `/proc` for each call. `F_OFD_SETLKW` looks again every 10 ms. Init can't tell a file that
is gone from one that is hidden, so a sandbox that has closed files with 10,000 further locks still on them gets `ENOLCK` for more.

**A bug in the fix:** With the 10,000 used up, a lock could be taken but not unlocked or downgraded. A call that names exactly a range which the file holds is now always made, and other unlocks up to 20,000.
