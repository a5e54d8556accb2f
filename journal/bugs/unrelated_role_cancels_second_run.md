# A change to any role cancels the second run of a function's call

**Found by:** a model testing invokes under faults, after the fixes to access.

**Showed:** A function invoked one that has `retry-on-host-loss`. The tenant created an unused role, and the callee's worker was killed. The call got
`OutcomeUnknown`.

**Cause:** By reading, the second run reuses the first's pass, whose [count of changes to rights](suspended_function_reads_secrets.md) the owner then refuses.

**Fix:** None yet, for lack of time. The second run could leave the count out, since the call was allowed when it began.

**Test:** `test_a_new_role_does_not_cancel_the_second_run_of_a_call`, which is expected to fail. It showed the bug in one run of three, as placement decides.
