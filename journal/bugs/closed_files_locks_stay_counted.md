# An open file's locks still counted once it was closed

Fixed, unless some lock always remains on the same file. It is what [allowing such locks](partial_ofd_lock_is_refused.md) left.

**Showed:** A handler took twenty `F_OFD_SETLK` locks on a file and closed it, again and again. After some 500 rounds it got `ENOLCK`, though it held almost none.

**Cause:** A mapping keeps a closed file's locks alive, and `/proc/PID/fdinfo` then lists them nowhere. So init couldn't tell a file that is gone from one that is hidden.

**Fix:** Once the count passes 1,000, init counts by inode, and opens each for itself (`lock_count.rs`). Before each lock it asks the kernel which of those have none left, and forgets theirs. A hidden lock still conflicts, so it stays counted.

**Test:** `test_locks_no_longer_count_once_their_file_is_closed`, with named and deleted files. `test_locks_that_are_hidden_behind_mappings_are_bounded` passes unchanged.

**Cost:** The first 1,000 may stay counted. Beyond them, a lock costs up to 64 more calls, and a deleted file that had several keeps its room in `/tmp` until the sandbox's next such lock.

**Tried:** Allowing each open file only one lock, which needs no count, and refused honest programs at once. Forgetting the locks of closed files would undo
[the bound on their memory](byte_range_locks_escape_memory_limit.md). `/proc/locks` has them, but takes quadratic time to read.

**The rest** needs init to learn of one open file's end without keeping it open. An epoll does that, but refuses regular files. inotify tells of closes, but not whose. And `F_OFD_GETLK` shows only one of several
read locks that overlap, so one visible lock can cover any number. `test_nor_do_they_if_another_lock_always_remains_on_that_file` is expected to fail.
