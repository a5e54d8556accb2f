# A booking is confirmed with no check of workers' memory

Open.

**Found by:** It was on record in the manual.

**Cause:** Workers admit sandboxes by the memory that they really hold, which is known only once they have started.

**Why it is open:** No fix was built. Counting `MemorySize` would refuse bookings that fit many times over, since clones share
most of their memory. A measured size does not hold for the version that the alias has by then. Workers also report only the share
of their memory that is in use.

**Test:** `test_a_booking_must_fit_the_workers_memory` in `tests/test_bookings.py`, expected to fail.
