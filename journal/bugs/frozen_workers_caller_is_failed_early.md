# A worker that is paused for over 15 s loses results that are within their leases

**Found by:** A model checking a record of the whole cluster under faults.

**Showed:** A run of 5 s had a timeout of 60 s, and its worker was paused for 17 s. The caller got `OutcomeUnknown` after 13 s. That is true, but the guide says that it waits.

**Cause:** A link to a worker is given up after 15 s of silence, which is less than a lease's term, and that ends its runs' calls.

**Fix:** A link on which a run is awaited is given up only after 23 s. Every idle link now carries a ping at least every 2 s, since the gap before a silence counts as part of it. With gaps of 7.5 s, 13 s of pause had been enough.

**Tried:** 23 s for every link to a worker. A caller with no traffic then took as long to warn owners of a cut, so provisioned sandboxes stayed out of reach, and a story failed. A link without runs keeps its 15 s.

**Test:** `test_a_result_is_delivered_by_a_worker_that_wakes_just_within_a_leases_term`, and `a_run_whose_worker_wakes_within_its_lease_is_answered` in `crates/proof`.

**Cost:** If a machine vanishes, callers of its runs with long timeouts get `OutcomeUnknown` after 23 s, where it was 11 to 19. After a cut of 13 to 23 s, TCP's backoff can keep such a link silent until then.
