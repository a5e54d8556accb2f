# Byte-range locks escaped the memory limit

**Showed:** A function of 128 MB held 1.9 million locks, or 346 MB. The documents admitted it.

**Cause:** Linux charges locks to nobody.

**Fix:** Init sees each call that sets or clears one. At one in 256, chosen at random, it counts the caller's locks, and kills the sandbox if there are over 2,048. An open file's own locks can be hidden from any count by mapping the file and closing it, so init sets those itself, and only on a whole file. Watching the machine's memory instead would have cost SQLite nothing, but would act late, and could not find hidden locks.

**Test:** `test_a_sandbox_with_thousands_of_byte_range_locks_is_killed`, `test_an_open_file_can_have_a_lock_of_its_own_only_on_the_whole`, and `test_sqlite_can_lock_and_unlock_for_as_long_as_it_likes`.

**Cost:** A round trip to init for each such call: a small SQLite transaction in `/tmp` took 160 µs, against 65. `F_OFD_SETLK` on part of a file fails with `ENOLCK`.
