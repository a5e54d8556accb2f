# With very many tenants, logs were cut below the 256 KiB that they are promised

**Showed:** Seven tenants printed two batches of 200 KB each into a store of 2 MB, and an eighth four. The seven lost both. With the default store that
takes over 5,000 tenants with large logs.

**Cause:** Since [a full store refuses new lines](flood_outruns_log_trim.md), enough logs at their floor would have kept it full for
good, so the floor was dropped. It also never allowed for a trim's going to seven eighths of the share, and up to a batch further.

**Fix:** A tenant's share is at least 600 KiB, which leaves 256 KiB after any trim. When those shares don't fit, control raises the
stream's limit by the difference, as long as the disks keep as much spare. Routine reports have no floor. Nor have logs of no known tenant, so a worker that has been broken into can't make it grow without end.
A limit is lowered only once the stream is well within it, since NATS would delete its oldest lines to meet it. So lowering
`log_store_mb` no longer deletes a quiet tenant's lines either.

**Test:** `test_no_log_is_cut_below_its_floor_however_many_tenants_there_are` in `tests/test_log_store.py`, and
`test_but_logs_give_back_what_is_beyond_the_stores_size_before_a_disk_fills` there.

**Cost:** Disk. 40,000 floors of 256 KiB are more than 4 GiB, so no store can keep the floor, stay within that size, and take new
lines. Until now the floor gave way; now the size does, by at most 0.7 MB for each tenant, and only once the least shares fill three quarters of the store.
On disks that lack the room, [the floor still gives way](small_disks_cut_logs_below_their_floor.md): nothing can keep what does not fit. And refilling a store whose logs
have outgrown `log_store_mb` is slow, probably since its limit rises a step at a time: 35 s for 9 MB where that is 2.

**Tried:** The first version grew whatever the disks had. Seventy-five modest logs filled disks of 40 MB, which then took no events or code
until the lines expired.
