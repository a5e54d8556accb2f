# A change to any role cancels the second run of a function's call

**Found by:** a model testing invokes under faults, after the fixes to access.

**Showed:** A function invoked one that has `retry-on-host-loss`. The tenant created an unused role, and the callee's worker was killed. The call got
`OutcomeUnknown`.

**Cause:** The second run reused the first's pass, whose [count of changes to rights](suspended_function_reads_secrets.md) the owner then refused. That refusal
means "judge it again", which a front-end does only before a first run. The same went for a change to a URL's CORS settings, or to its event's format.

**Fix:** A second run's pass leaves all three out, since the invoke was allowed when it began. A revoked key, a deleted URL and a suspension still stop it.

**Test:** `test_a_new_role_does_not_cancel_the_second_run_of_a_call`. It drains the caller's worker, so that the callee is always on another.

**Cost:** A call that began before its right was withdrawn, or its URL made private, may have its second run afterwards.
