# A booking was confirmed with no check of workers' memory

Fixed for what every sandbox takes. Open for what a function's own code holds.

**Found by:** It was on record in the manual.

**Showed:** 300 sandboxes were booked on a worker of 256 MB.

**Cause:** Workers admit sandboxes by the memory that they really hold, which is known only once they have started. Control knew only of seats.

**Fix:** Workers tell their owner how much memory they may give, and control refuses a booking that could not fit even with empty handlers. All that is booked or provisioned in a partition counts 1 MB each,
and a Java booking must also fit beside the partition's other Java sandboxes at 24 MB each. At first it was checked alone, and a model testing bookings had three tenants each book 80 where 85 fitted.
The two sums are checked apart, and the second only for bookings. A worker that has not said, as in an upgrade, turns the check off.

| An empty handler's provisioned sandbox, in one run each | MB |
|---|---|
| Python 3.11, a clone | 1.2 |
| Go | 1.8 |
| Node 20, a clone | 1.9 |
| Java 17 and 21 | 27 and 28 |

**What is left:** 100 sandboxes that each hold 50 MB are confirmed on that worker. No check at the booking can be exact: the same code may read a list at its init that has grown by then, and the alias may have another version.
A check could be safe, by refusing more:

| Rule | Why it was not chosen |
|---|---|
| Count `MemorySize` | It is 100 times what a Python clone takes above. The manual's 500 sandboxes would need 64 GB, so bookings that work in 0.3.0 would be refused. And it is not safe by itself: other tenants' runs are admitted by what they hold, and never evicted |
| Also set `MemorySize` aside for every sandbox | That is safe, but a worker of 64 GB would hold 500 sandboxes of the default size for all of its tenants together |
| Count a measured size | An idle function has no sandbox to measure, and the size may change |

Those three were not built.

**Test:** `test_a_booking_is_refused_if_even_empty_handlers_would_not_fit_the_workers_memory` in `tests/test_bookings.py`. The one after it is expected to fail.

**Cost:** A number in each heartbeat. A stored booking that can't fit now shows as `failing`.
