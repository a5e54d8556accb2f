# A permission for the account's own role was refused

**Found by:** a model testing the clients.

**Showed:** AddPermission said that other accounts cannot be given access.

**Cause:** Only the account's number and its root counted as its own.

**Fix:** Its roles count too, and are read back. The role's own policies still decide what it may invoke, which is stricter than Lambda.

**Test:** `test_a_permission_may_name_a_role_of_the_account`.

**Cost:** A stored field.
