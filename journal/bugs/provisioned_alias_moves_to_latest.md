# A provisioned alias could move to `$LATEST`, and a booking's end undid later changes

**Found by:** a model reading the code.

**Showed:** UpdateAlias pointed an alias with provisioned concurrency at `$LATEST`, which can't be provisioned. And concurrency that was provisioned during a booking of `lanternfish.toml` went back, at its end, to the figure from its start.

**Cause:** Only PutProvisionedConcurrencyConfig checked the first. For the second, only a lowering below the old figure was noticed.

**Fix:** Every change to an account is checked, and an alias that an older release let move may stay. A configuration that the tenant sets or deletes during a booking becomes what the booking goes back to, even if it equals the booked figure.

**Test:** `test_a_booking_ends_though_its_alias_has_moved_to_latest` and `test_a_booking_in_the_file_ends_with_what_was_provisioned_during_it`.
