# A Kafka mapping's default window was 0, where Lambda's is 500 ms

**Found by:** A model that compared mappings with Lambda's documents.

**Showed:** A record began to run 11 ms after it was sent, so a quiet topic had a run for each record.

**Cause:** A window was stored in whole seconds.

**Fix:** A new Kafka mapping has 500 ms until a window is set, as on Lambda. Those that exist keep theirs.

**Test:** `test_a_topics_default_window_is_half_a_second_until_one_is_set` in `tests/test_mapping_progress.py`.

**Cost:** A new mapping's records wait up to 500 ms, unless `MaximumBatchingWindowInSeconds` is set to 0.
