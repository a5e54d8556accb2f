# A secret lost versions, and a retry made an old value current

**Found by:** a model testing keys, roles and secrets, and another testing Terraform (`secret_loses_versions_early`).

**Showed:** After six writes of 60 kB, the first two versions were gone. Repeating the first write, or an unchanged `tofu apply`, then made the old value
current.

**Cause:** All versions shared one record, so the oldest were dropped beyond 256 KiB, and their tokens with them.

**Fix:** A large value that is not current has a record of its own. As on AWS, a version is dropped only beyond 100, and when it is a day old. Beyond 900 the
write is refused. The last 1,000 dropped tokens are kept and refused. A repeated CreateSecret or UpdateSecret leaves the description alone. Until an upgrade is
finished, values stay in one record, and a write beyond 768 KiB is refused.

**Test:** `test_large_versions_are_kept_and_a_repeated_token_changes_nothing`. A unit test that asserted the loss became
`old_versions_make_room_after_a_day_and_staged_ones_stay`.

**Cost:** Old versions count against the account's quota. There is a new kind of record. A secret takes at most 900 writes a day.
