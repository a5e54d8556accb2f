# A booking's action was tried only once, and only with a published version

**Found by:** Two models, testing the triggers and the connectors.

**Showed:** An alias that pointed to `$LATEST` when its booking ended kept the sandboxes. One whose limit was 0 for a moment at
the start never got them, and was shown as `enabled`.

**Cause:** Even a lowering needed a published version, and nothing looked at a booking between its actions.

**Fix:** A lowering always happens. A booking that has less than its minimum is `failing`, and gets the rest as soon as that is
possible. Its error ends then.

**Test:** `test_a_booking_ends_though_its_alias_has_moved_to_latest` and
`test_a_booking_that_finds_no_room_at_its_start_gets_its_sandboxes_once_there_is` in `tests/test_bookings.py`.

**Cost:** While a booking of `lanternfish.toml` is in force, provisioning less by hand is undone.

A provisioned alias [can no longer move to `$LATEST`](provisioned_alias_moves_to_latest.md), so the first test now deletes the configuration before it moves the alias.
