# Dead records that could not be listed or purged stopped a queue

**Showed:** Two stores paused while a run ended whose destination failed. After a purge of everything, one event stayed queued
that could not be listed, and took enough of the quota for records to stop the function's events.

**Cause:** A record whose write was not confirmed was written again as a new batch, though a store had taken it. Dead letters were
keyed by time and ID, so the second copy hid the first. With two stores full, the third got another copy every second.

**Fix:** A record is sent once. If that is not confirmed, keepers copy the same batch to the stores that lack it ([as
here](full_disks_never_drain_with_destination.md)). The key and the page token include the slot, so copies that an older release
made are all listed and purged.

**Test:** `test_a_record_that_two_stores_refuse_is_stored_once` in `tests/test_event_faults.py`, and
`both_copies_of_a_record_that_was_stored_twice_are_listed` in `crates/dispatcher`.

**Cost:** A page token from before the upgrade is refused.
