# Forecasts that were cut off or stale let booked seats be taken

**Found by:** A model testing the fixes to the triggers.

**Showed:** Beside hourly actions, a booking in ten days was confirmed though it could not fit. Provisioning by hand took
another's booked seats if its alias had a booking.

**Cause:** A forecast has 200 steps, and its last level was taken to hold for ever. It was not made again when provisioned
concurrency was set by hand.

**Fix:** A forecast also has each action's first time, however late. Beyond its end a recurring booking counts at its peak against
those that don't recur. Every change of provisioned concurrency makes the forecast again.

**Test:** `test_neither_recurring_actions_nor_provisioning_beside_them_take_booked_seats` in `tests/test_bookings.py`, and
`a_frequent_action_hides_no_later_one` in `crates/schedules`.

**Cost:** A far-off booking that would fall between a recurring one's peaks is refused until it is within that one's forecast. Two
recurring bookings were [at first](recurring_bookings_collide_beyond_their_forecasts.md) compared only as far as they are forecast.
