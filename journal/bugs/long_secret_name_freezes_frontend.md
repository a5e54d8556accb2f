# A function's read of a secret froze a front-end's thread

**Found by:** a model testing odd input and quotas.

**Showed:** Beside 12 reads with a name of 16,000 characters and 20 long policies, another tenant's invokes got 503 after up to 9 s.

**Cause:** The name had no bound, matching took the product of both lengths, and it ran on the thread that serves invokes.

**Fix:** Every field of a request has AWS's bound. Patterns are matched by Shift-And, 64 positions at a time, wherever a role is judged. A call that would read
over 8 KiB of policies is judged by another thread, one at a time for each tenant.

**Test:** `test_names_and_filters_are_bounded_as_on_aws`, and `it_agrees_with_a_backtracking_matcher` in `iam`.

**Cost:** A matcher of our own, of 30 lines. By estimate, a bound on names alone still allowed 100 million steps for one decision.
