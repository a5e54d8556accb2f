# On a worker that has run out of memory, a tenant can still lose runs for another's growth

Open.

**Showed:** Four scripts in `tests/known_bugs/worker/`, on 400 to 800 MB. `hog_that_grows_again_and_again_kills_neighbours_runs`: a
neighbour whose invokes each take 60 MB loses 7% of them (28% at 7454c13). `much_smaller_tenants_growth_kills_large_tenants_runs`: a sale
that holds 575 MB loses some runs when another tenant grows to 300. `event_that_outgrows_its_worker_runs_again`: an event with no retries,
whose `MemorySize` is more than its worker has, runs ten times, because each kill is the platform's.

`burst_on_full_worker_loses_runs` is a regression from [the limit on growth](quick_hog_gets_neighbours_oom_killed.md), lessened and not
gone. On a worker that is full of another tenant's idle sandboxes, 4 of 12 bursts of 30 cold starts lost a run or two to `OutcomeUnknown`,
against 0 of 9 at 7454c13. The kills were at the bursting tenant's own limit, which does not count idle sandboxes as available. Counting
them would let the kernel take a neighbour's large run again. It takes a burst of several times the 10% that eviction keeps free.

**Cause:** Declared memory reserves nothing. When runs together want more than there is, one must be killed, and the worker knows only what
each holds.

**Fix:** Not fixed. Reserving every run's `MemorySize` would fix them, and would leave room for a small part of the sandboxes that the
main job needs. Stalling a tenant in place of killing it needs `memory.high`, which cgroup v1 lacks.

**Test:** Those scripts, expected to fail.

**Tried:** Stopping every large tenant at a floor [made worse bugs](quick_hog_gets_neighbours_oom_killed.md), and did not save the sale
either.
