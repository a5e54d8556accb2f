# On a worker that has run out of memory, a run that grows can be killed

Open.

**Showed:** On 800 MB, one tenant's twelve runs hold 40 MB each. Another tenant's run is killed on its way to 320 MB, which it would have had
alone. Runs are also killed if together they take more within 100 ms than is available, unless their tenant is far smaller than another.

**Cause:** Declared memory reserves nothing. When runs together want more than there is, one must be killed, and the worker knows only what
each holds.

**Fix:** Not fixed, and no choice of victim can fix it. The scene is that of [the sale that lost its
runs](much_smaller_tenants_growth_kills_large_tenants_runs.md), and the worker can't tell a sale from a hog of the same shape. It kills the one
run and not the several. Reserving every run's `MemorySize` would fix it, and would leave room for a small part of the sandboxes that the main job needs.

**Test:** `test_a_large_run_outlives_a_larger_tenants_many_small_ones` in `tests/test_small_machine.py`, expected to fail.

**Tried:** Both choices of victim. Stopping every large tenant at a floor [made worse bugs](quick_hog_gets_neighbours_oom_killed.md). Making the
run wait was not built: it would time out beside a hog that stays, cgroup v1 has no `memory.high`, and its `oom_kill_disable` stalls only page
faults, so system calls would fail with `ENOMEM` or `EFAULT` as if by the function's own fault.
