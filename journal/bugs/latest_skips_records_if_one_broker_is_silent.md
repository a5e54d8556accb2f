# `LATEST` went wrong beside a silent broker, or in a group with some offsets

**Found by:** A model testing the fixes to the triggers.

**Showed:** With the first bootstrap broker paused, a topic's ends were not stored, and new records with old timestamps were
skipped. Without stored ends, a group that had an offset for one partition ran all of another's history.

**Cause:** The next broker was asked only after 10 s. Any committed offset was taken for the mapping's own first commit.

**Fix:** The next broker is asked as well after 0.4 s. A new mapping [always has stored ends](latest_goes_by_timestamps_without_brokers.md).

**Test:** `test_latest_holds_beside_a_silent_broker_and_in_a_group_with_some_offsets` in `tests/test_mapping_losses.py`.

**Cost:** A few more connections while brokers are slow.
