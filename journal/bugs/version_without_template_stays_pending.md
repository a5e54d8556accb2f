# Beyond its tenant's share of templates, a SnapStart version stayed `Pending`

**Showed:** The 34th version on a worker with 4,096 open files. Ordinary starts served it, but waiters and `deploy` waited for a minute at least, and `deploy` then failed.

**Cause:** The worker reported the refusal as a template that is merely absent.

**Fix:** It reports that it has no room. If no other worker is building one, the version becomes `Active` and `Off`, and says why. The owner goes on trying as before, and the version turns `On` when there is room.
Evicting another of the tenant's templates was not chosen: standby templates are built again, so they would evict one another for ever.

**Test:** `test_a_version_beyond_its_tenants_share_of_templates_falls_back_until_there_is_room`: none of 45 versions may be `Pending` for 40 s.

**Cost:** A new state of a template in the protocol.
