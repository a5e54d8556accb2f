# A clone could not write to its SQLite database

**Showed:** Five of five invokes failed with "attempt to write a readonly database".

**Cause:** A clone's copy of a file in `/tmp` has another inode, and SQLite remembers the number.

**Fix:** An open file or folder in `/tmp` prevents cloning.

**Test:** `a_file_that_is_open_in_tmp_prevents_cloning`, in the sandbox crate.

**Cost:** Such a function, even one that only has a log file open there, has ordinary starts until a hook closes it.
