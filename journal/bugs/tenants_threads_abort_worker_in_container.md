# A tenant's threads aborted a worker in a container

**Showed:** Under a `pids.max` of 400, two runs started 200 threads each, and the next cold start aborted the worker.

**Cause:** The sandboxes' limit ignored the cgroups around the worker, and unpacking panicked if it could not make a thread.

**Fix:** The limit takes the least `pids.max` around the worker, divided among the workers, so a quarter stays the worker's. Unpacking goes on with the threads that it has, and the threads for code are made at start.

**Test:** `test_a_tenants_threads_leave_room_within_a_containers_limit`.

**Cost:** None.
