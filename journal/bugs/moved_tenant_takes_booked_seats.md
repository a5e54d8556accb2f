# A tenant's move took another's booked seats

**Found by:** A model testing the connectors.

**Showed:** Two tenants had each booked 14 of their partitions' 20 seats. After `partition take`, the one that stayed got 7.

**Cause:** A move was not checked against bookings.

**Fix:** It goes through the same check as provisioning. A tenant counts in the partition that it is moving to.

**Test:** `test_a_tenant_is_not_moved_onto_seats_that_another_has_booked` in `tests/test_bookings.py`.

**Cost:** A move can be refused, unless the tenant's partition has no hosts left.
