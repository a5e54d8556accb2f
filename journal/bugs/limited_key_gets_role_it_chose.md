# A limited key got a role that only it had chosen

**Found by:** a model testing keys, roles, secrets and domains.

**Showed:** The key named a role that did not exist. The tenant updated the code, and later created the role. The key's next code read the role's secret.

**Cause:** New code dropped the boundary, which was the only record of who chose the role.

**Fix:** `Version::update_provenance` works out the boundary from who deployed the code and who chose the role, which are stored apart. Nothing else sets it.

**Test:** `test_new_code_does_not_approve_a_role_that_a_limited_key_chose`.

**Cost:** See [setting_frees_limited_keys_code](setting_frees_limited_keys_code.md).
