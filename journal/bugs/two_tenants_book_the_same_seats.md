# Booked seats went to another tenant

**Found by:** Two models, testing the triggers and the connectors.

**Showed:** Two bookings of 200 in 300 seats that came together were both confirmed. PutProvisionedConcurrencyConfig took a
confirmed booking's seats with no race at all.

**Cause:** A booking read other accounts, and its commit guarded only its own. Plain provisioning was not checked against the
partition.

**Fix:** `Caller::plan` checks every change that provisions more against other tenants' bookings. A change that takes seats also
compares and writes one key for its partition.

**Test:** `test_booked_seats_go_neither_to_a_booking_that_comes_at_once_nor_to_provisioning` in `tests/test_bookings.py`.

**Cost:** Such changes in one partition go one at a time. Provisioning can be refused because of another tenant's booking.
