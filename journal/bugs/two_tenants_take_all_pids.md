# Two tenants can take all of the pids that tenants share

Open

**Showed:** Under a limit of 400, two tenants' threads left a third none. With a small `pid_max`, one tenant can do so through several workers, and a few can take most source ports.

**Cause:** Each tenant may have two thirds of what all may, and the kernel's limits are static.

**Fix:** None yet. It can't happen if a worker's limit is over 256 for each seat, which a large `pid_max` gives on most machines.

**Test:** `test_two_tenants_threads_leave_room_for_a_third`, which is expected to fail.

**Cost:** None.

**Tried:** Nothing was built. Limits that follow use lose the race with a tenant that starts thousands of threads between two readings, and pids can't be taken back without killing runs. Dividing `pid_max` among workers would leave a tenant about 150 Node sandboxes with the kernel's default.
