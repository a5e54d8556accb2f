# An open file's locks still count once it is closed

Open. It is what [allowing such locks](partial_ofd_lock_is_refused.md) leaves.

**Showed:** A handler took twenty `F_OFD_SETLK` locks on a file and closed it, again and again. After some 500 rounds it got `ENOLCK`, though it held almost none.

**Cause:** A mapping keeps a closed file's locks alive, and `/proc/PID/fdinfo` then lists them nowhere. So init can't tell a file that is gone from one that is hidden.

**Tried:** Allowing each open file only one lock, which needs no count, and refused honest programs at once. Forgetting the locks of closed files would undo
[the bound on their memory](byte_range_locks_escape_memory_limit.md). `/proc/locks` has them, but takes quadratic time to read.

**Test:** `test_locks_no_longer_count_once_their_file_is_closed`, expected to fail.

**Weighed, and not built:** Init could keep a copy of each such file, and unlock it once the tenant has none. But a lock would then outlive its `close` for every honest program. Or it could count by inode, and at the limit
ask `F_OFD_GETLK` whether each still has any. That would do for files that still have a name, and not for deleted ones.

A whole fix needs to learn of one open file's end without keeping it open. An epoll does that, but refuses regular files. inotify tells of deleted inodes and of closes, but not whose. And `F_OFD_GETLK` shows only one of several
read locks that overlap. So a file on which one lock always remains would still use up the count.
