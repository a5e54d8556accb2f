# A front-end that was behind denied a new function its secret

**Found by:** a model testing invokes under faults, after the fixes to access.

**Showed:** Half of the reads got `AccessDeniedException`, which no SDK retries.

**Cause:** It came with [the counts of changes](suspended_function_reads_secrets.md). Creating a function is not counted, so the old catalog passed for current,
and the unknown function for a deleted one.

**Fix:** The counts vouch for a catalog only if it has the caller, with the same role and boundary.

**Test:** `test_a_front_end_that_is_cut_off_serves_nothing_that_was_withdrawn`.

**Cost:** Such a read gets 503 there.
