# A worker under a memory limit counted cached files as used

**Showed:** With 47 MB held and 543 MB of cached files in a cgroup of 600 MB, a tenant could have one sandbox and no second, for good.

**Cause:** Only inactive files counted as available under a cgroup's limit, and a file that is read twice is active. The capacity then fell
to 0.

**Fix:** Both lists count, as they do in `MemAvailable`, and the capacity is never under an eighth of the budget.

**Test:** `test_cached_files_leave_room_for_sandboxes` in `tests/test_small_machine.py`.

**Cost:** None.
