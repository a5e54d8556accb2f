# Two tenants could take all of the pids that tenants share

**Showed:** Under a limit of 400, two tenants' threads left a third none.

**Cause:** Each tenant could have two thirds of what all may, whatever the others had.

**Fix:** With each reading of memory, a tenant's `pids.max` becomes two thirds of what the others leave, and at least 32. It rises by at most
two fifths of what is free, so two tenants that grow at once leave some too. [More tenants still can](many_tenants_take_all_pids.md).

**Test:** `test_two_tenants_threads_leave_room_for_a_third` in `tests/test_scarce_worker.py`.

**Cost:** A tenant can't take over two fifths of a worker's free pids within 100 ms, and a large one reaches its limit sooner beside others.
One more file is read for each busy tenant at each reading.
