# A booking is confirmed with no check of workers' memory

Open.

**Found by:** It was on record in the manual.

**Cause:** Workers admit sandboxes by the memory that they really hold, which is known only once they have started.

**Why no check at the booking can be exact:** Take two bookings of 300 sandboxes, with the same `MemorySize`, on the same workers. When
the first is due, its alias has a handler whose clones hold 2 MB each. The second has the same code, whose init by then reads a list
that makes each hold 100 MB. All that can be known when they are booked is the same, and only one fits. So any rule either confirms one
that does not fit, or refuses one that does.

| Rule | What it gets wrong |
|---|---|
| Count `MemorySize` | It refuses bookings that fit many times over: the manual's 500 sandboxes would need 64 GB. It would still promise nothing, since other tenants' runs are admitted by what they really hold |
| Count the least that any sandbox takes | It would pass the test below, and change nothing on a real worker, which runs out of seats first |
| Count a measured size | The alias may have another version by then, and an idle function has no sandbox to measure |

None was built, and a second reader holds that this is no proof: P133 needs only a check that is safe. A guarantee needs workers that set `MemorySize` aside for every sandbox.

**Test:** `test_a_booking_must_fit_the_workers_memory` in `tests/test_bookings.py`, expected to fail.
