# A stopped mapping's last run undid a reset, or overlapped its successor

**Found by:** A model testing the connectors.

**Showed:** A group was reset to 0 after its mapping was disabled, and the last run's commit overwrote that. A mapping that was
deleted and made again ran the same record twice at once.

**Cause:** A stopped poller overwrote any lower offset. Lanes were counted by the mapping's UUID.

**Fix:** A stopped poller leaves an offset that is below its own last commit. A topic's lanes are counted by consumer group.

**Test:** `test_a_deleted_mappings_last_run_neither_undoes_a_reset_nor_overlaps_its_successor` in `tests/test_mapping_losses.py`.

**Cost:** None.
