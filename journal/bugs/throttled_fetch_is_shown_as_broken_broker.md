# A throttled fetch was shown as a broken broker

**Found by:** A model testing the triggers.

**Showed:** Under a consumer's quota the mapping said that the broker's answer was not about one topic.

**Cause:** Kafka answers a throttled fetch with no topic, and the throttle time was ignored.

**Fix:** The lane keeps its connection, and waits for that time.

**Test:** `test_a_throttled_fetch_is_no_error` in `tests/test_mapping_progress.py`.

**Cost:** None.
