# A worker's old disk made logs say that it had died

**Found by:** A model that checked its record of a cluster under faults.

**Showed:** A worker was stopped in order, and started on a copy of its disk from while it ran. Functions that had printed just before the copy were told that it had died then.

**Cause:** A write-ahead log that was not closed was taken for a death.

**Fix:** The notice says that the worker died or came back with an old disk. The worker can't tell which, and an old disk does lack whatever was unsent at the stop, so the warning itself is due.

**Test:** `a_function_is_told_that_its_worker_died_though_its_old_lines_fill_its_buffer`.

**Cost:** None in time, room or formats. The notice is longer, and no longer says which of the two happened.

**Left:** It is dated at the copy.
