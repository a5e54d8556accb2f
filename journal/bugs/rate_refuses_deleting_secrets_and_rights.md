# A rate refused the deletion of secrets and rights

**Found by:** a model testing keys, roles, secrets and domains.

**Showed:** Beyond its rate, a tenant got 429 for DeleteSecret, DeleteRolePolicy and DeleteRole.

**Cause:** A deletion was known by the method `DELETE`, and the other services post every call.

**Fix:** `model::is_deletion` names the operations that only take away, in every service. Control's quotas and the front-end's queues both go by it.

**Test:** `test_no_rate_refuses_the_deletion_of_a_secret_or_a_right`.

**Cost:** None. Such calls are slowed down instead, as other deletions are.
