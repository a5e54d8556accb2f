# A mistyped role gave more rights than the right one

**Found by:** a model reading the manual for unsafe defaults.

**Showed:** A function or schedule whose role was not created here could invoke all of its tenant's functions.

**Cause:** Any ARN was accepted, so that accounts need not use roles.

**Fix:** An account that has a role can't newly name one that it lacks. What is deployed goes on, and may repeat its role. A role of the account 000000000000,
which `lanternfish deploy` names by default, says that there is none.

**Test:** `test_an_account_with_roles_cannot_name_one_that_it_lacks`.

**Cost:** In such an account a role must be created before it is named, as on Lambda. A function with no role may still invoke all the others.

**Not tried:** Closing what is left. The manual of 0.3.0 lets a function without a role invoke the others, and `lanternfish deploy` gives none by default, so programs that follow it would stop.
`test_a_function_without_a_role_invokes_nothing_in_an_account_that_has_roles` is expected to fail.
