# Many tenants can take all of the pids, or most source ports

Open.

**Showed:** Under a limit of 400, eight tenants' threads left a ninth none. By arithmetic it takes four there, six with the kernel's default
`pid_max`, and three that grow within the same 100 ms. With a small `pid_max` one tenant can do it through several workers. And each tenant that
fills its half of the source ports towards one destination halves what any other has left towards it.

**Cause:** Pids and ports are finite, and can't be taken back without ending runs or connections. So whatever part each tenant may take,
enough tenants leave too little.

**Fix:** Not fixed, and no limit for each tenant can fix it, short of 256 pids for each seat. A worker that has that many is safe, and the
`pid_max` that `lanternfish doctor` asks for gives them. More ports would need a source address for each tenant.

**Test:** `test_many_tenants_threads_leave_room_for_another` in `tests/test_scarce_worker.py`, and
`nor_can_a_few_tenants_take_most_of_anothers` in `ports.rs`, expected to fail. Several workers have none, since that would exhaust the machine's pids.

**Tried:** [A limit that follows what others use](two_tenants_take_all_pids.md), which was kept. Dividing `pid_max` among workers would leave a
tenant about 150 Node sandboxes with the kernel's default.
