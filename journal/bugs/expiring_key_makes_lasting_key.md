# An expiring key made a lasting one

**Found by:** a model testing keys, roles, secrets and domains.

**Showed:** An operator's key that expired had created a tenant, whose first key went on working.

**Cause:** Only `key create` applied the rule.

**Fix:** `keys::draw`, which makes every key, applies it. It also makes none for a tenant that is being deleted.

**Test:** `test_a_tenants_first_key_expires_with_the_operators_key_that_made_it`.

**Cost:** Such a tenant needs a new key from an operator when its first expires.
