# Two recurring bookings were compared for only 200 steps

**Found by:** It was on record in the README.

**Showed:** Beside an hourly booking, another for the same minutes that began a year later was confirmed, though only one fitted.

**Cause:** Beyond [its forecast](recurring_booking_is_unchecked_after_200_steps.md), a recurring booking counted at its last level
against another, so that those which take turns would not be refused.

**Fix:** Beyond its forecast it counts at its peak, which includes its rarer actions. Bookings are excused only if they provably
take turns: their actions share a period and a time zone, never end, and their forecasts cover that period. They then count at the
peak of their sum.

**Test:** `test_recurring_bookings_share_seats_only_if_they_take_turns_for_ever` in `tests/test_bookings.py`.

**Cost:** Recurring bookings whose peaks don't fit together are refused though they never meet, if they go by months, have an end,
are in different zones, or one is so frequent that its forecast is under three of the other's periods. Stored ones of that kind
are shown as `failing`, and still provisioned.
