# On disks that lack the room, logs are cut below their floor

Open. It is what [the fix for the floor](many_logs_are_cut_below_their_floor.md) leaves.

**Showed:** Eight tenants had 300 KB each, beyond a `log_store_mb` of 2. When other files left the disks 8 MB, logs were cut to 200 KB, where 256 KiB is promised. Each says that its oldest lines were deleted.

**Cause:** The store grows past its size only while the disks keep room for events and code.

**Fix:** No complete one is possible. Tenants are not bounded by the disks, so their floors can add up to more than a disk holds. Then either stored lines or new ones must go.

**Tried:** Keeping the floor whatever the disks had. Seventy-five modest logs filled disks of 40 MB, which then took no events or code until the lines expired.

**Test:** `test_no_log_is_cut_below_its_floor_on_disks_that_are_nearly_full` in `tests/test_log_store.py`, expected to fail.
