# A worker that is paused for over 15 s loses results that are within their leases

**Found by:** A model checking a record of the whole cluster under faults.

**Showed:** A run of 5 s had a timeout of 60 s, and its worker was paused for 17 s. The caller got `OutcomeUnknown` after 13 s. That is true, but the guide says that it waits.

**Cause:** A link to a worker is given up after 15 s of silence, which is less than a lease's term, and that ends its runs' calls.

**Fix:** Open. A longer limit would also keep every caller of a lost machine waiting for that long, and would leave a link in TCP's backoff for longer after a cut. A result would have to outlive its link, which was not built.

**Test:** `a_run_whose_worker_wakes_within_its_lease_is_answered` in `crates/proof/src/stories/known_issues.rs`, expected to fail.

**Cost:** None.
