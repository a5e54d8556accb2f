# Byte-range locks escaped the memory limit

**Showed:** A function of 128 MB held 1.9 million locks, or 346 MB. The documents admitted it.

**Cause:** Linux charges locks to nobody.

**Fix:** Whenever the kernel's uncharged memory has grown by 48 MB, the worker counts the locks of the sandboxes that have run since their last count, busiest first (`locks.rs`). One with over 10,000 is killed as `Runtime.OutOfMemory`. So that none can hide, a process must have exactly one table of descriptors, and a sandbox that takes over a second to count is killed too. An open file's own locks can be hidden by mapping the file and closing it, so init sets those itself, and [counts them as it does](partial_ofd_lock_is_refused.md). `/proc/locks` is not used: reading it takes quadratic time, and decoys can fill its beginning.

**Test:** `test_a_sandbox_with_a_million_byte_range_locks_is_killed`, `test_a_process_has_exactly_one_table_of_descriptors`, `test_locks_that_are_hidden_behind_mappings_are_bounded`, and `test_a_signal_interrupts_no_call_that_never_waits_on_linux`.

**Cost:** None for SQLite. `CLONE_FILES` without `CLONE_THREAD` fails with `EPERM`, and `CLOSE_RANGE_UNSHARE` with `EINVAL`.

**Tried:** Having init see the calls, which stops the excess at once. But a call that waits for init can be interrupted by a signal, so SQLite, `socket` and `setsockopt` now and then failed with `EINTR`.

**A bug in the fix:** A worker without root can't list the descriptors of its own helpers, which are not dumpable. The count took that for a thread that had ended, tried again until its second was up, and killed the sandbox. So any growth of the machine's uncharged memory killed every sandbox that had run. A refusal now ends the count for that process. `a_worker_without_root_kills_only_the_sandbox_that_hoards_locks`, in the sandbox crate, guards that.

**A gap in the fix:** The test failed twice just after a whole suite had ended. The likely cause is that memory which the kernel freed meanwhile hid the growth. So a sandbox is now also counted once it has used 250 ms of CPU since its last such count, which no other program can hide. `test_a_busy_sandboxs_locks_are_counted_though_they_take_too_little_memory_to_show` holds 2 MB of locks.

**A second gap:** That count gives up after 50 ms, so locks behind thousands of descriptors were found only by the growth. Such a sandbox now gets the whole count of a second, once for each 2 s of CPU that it uses.
`locks_behind_many_descriptors_are_found_though_the_machines_memory_does_not_grow` fails without that. `test_locks_are_found_behind_thousands_of_descriptors` at first passed without it too, because a busy machine's memory grows anyway. Both gaps' tests now have a worker that never sees any growth, and each fails without its fix. So one with over about 100,000 descriptors is now killed for certain, and not only when the machine's memory happens to grow.
Going on with the short count in later rounds was not chosen, since locks that an honest program held at different times would add up.
