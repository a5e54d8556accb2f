# A deploy key blocked reads of another function's log

**Found by:** a model testing keys, roles, secrets and domains.

**Showed:** A key for `blog` named `/aws/lambda/payroll` as its log group. Reading that group then got 400.

**Cause:** A group with two writers was refused before its name was looked at.

**Fix:** `/aws/lambda/NAME` always means that function, if it exists.

**Test:** `test_a_deploy_key_cannot_keep_another_functions_log_from_being_read`.

**Cost:** None.
