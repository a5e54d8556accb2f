# A wait for the owner was reported as the function's timeout

**Found by:** A model checking a record of the whole cluster under faults.

**Showed:** A front-end was cut off from placement for 4 s. Handlers that need 3 s of their 6 began with as little as 1.6 s, and got "Task timed out after 6.00 seconds".

**Cause:** Only hold-ups during the run excused a timeout.

**Fix:** The worker adds up what the platform took before the run: the way to the worker beyond 200 ms, the wait for code beyond 1 s, and the wait for a start permit. The rule for
hold-ups then applies to that sum too, so both the answer and the log say `OutcomeUnknown`. An invoke that came so late and is still waiting for an init is refused, and gets 503.

**Test:** `test_a_handler_that_waited_for_its_owner_is_not_said_to_have_timed_out`.

**Cost:** A handler that would have timed out anyway is not told so, if it also began over 0.4 s late.

**Tried:** Refusing every invoke that has lost half of its timeout was considered. It would not mend the blame below that half, and would fail the quick handlers that ride out a takeover.
