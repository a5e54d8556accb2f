# A hog on one worker got tenants on the machine's other workers refused

**Showed:** One run held 736 MB against its worker's budget of 405, and a small tenant on the other worker got 503 for half of its invokes.

**Cause:** A worker's share was not enforced, and the sibling worked out a capacity of 0, so all its tenants were borrowers.

**Fix:** [The kernel now limits each worker and each tenant](quick_hog_gets_neighbours_oom_killed.md). A worker's capacity is also never
under an eighth of its budget.

**Test:** `test_a_hog_on_one_worker_takes_nothing_from_another` in `tests/test_small_machine.py`.

**Cost:** The same.
