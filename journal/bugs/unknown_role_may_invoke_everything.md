# A mistyped role gave more rights than the right one

**Found by:** a model reading the manual for unsafe defaults.

**Showed:** A function or schedule whose role was not created here could invoke all of its tenant's functions.

**Cause:** Any ARN was accepted, so that accounts need not use roles.

**Fix:** An account that has a role can't newly name one that it lacks. A role of the account 000000000000, which `lanternfish deploy` names by default, says that there is none.
A function that such an account creates with no role, or whose role it takes away, gets an empty boundary, and so invokes nothing. What is deployed goes on, and may repeat its role.

**Tried:** The first fix let a function with no role invoke everything. So deleting `role` from `lanternfish.toml`, or a role's ARN from LocalStack, whose account is 000000000000, still widened its rights.
Refusing those functions was weighed. But most invoke nothing, and a deploy key can't create a role for them.

**Test:** The first three in `tests/test_roles.py`.

**Cost:** In such an account a role must be created before it is named, as on Lambda, and a new function needs one to invoke others. Its destinations, and a schedule with no role, still work: each names its one target, and no code chooses that.

## What is left

A function whose account had no role when it was created may invoke all of that account's functions, until it is given one. So may one that a control node of 0.3.0 created. No fix can both close that and keep what is deployed running: which functions a handler calls is decided
by its code and its payloads, so no smaller right can be worked out for it. Closing it with the account's first role would let `CreateRole` stop functions that have nothing to do with that role.
`test_a_function_from_before_its_accounts_first_role_invokes_nothing_without_one` is expected to fail.
