# A tenant's busy sandboxes starved the building of its next

**Showed:** On one core, with the weight of five thousand busy sandboxes, an invoke that needed another got 503, as the platform's failure. The journal admitted it.

**Cause:** Init built the sandbox with the same weight as each of its tenant's others.

**Fix:** A new sandbox has a hundred times that weight until its runtime starts. Its tenant's share is unchanged.

**Test:** `test_a_tenants_busy_sandboxes_do_not_starve_the_building_of_its_next`.

**Cost:** Two more writes to a cgroup for each ordinary start.
