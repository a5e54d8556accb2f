# A stopped mapping's last run undid a reset, or overlapped its successor

**Found by:** A model testing the connectors.

**Showed:** A group was reset to 0 after its mapping was disabled, and the last run's commit overwrote that. A mapping that was
deleted and made again ran the same record twice at once.

**Cause:** A stopped poller overwrote any lower offset. Lanes were counted by the mapping's UUID.

**Fix:** Our commits carry a mark in their metadata, and a stopped poller overwrites only those. A topic's lanes are counted by
consumer group.

**Tried:** Leaving an offset that is below the poller's own last commit. The case that showed the bug still failed, since its
reset was to that very offset.

**Test:** `test_a_deleted_mappings_last_run_neither_undoes_a_reset_nor_overlaps_its_successor` in `tests/test_mapping_losses.py`.

**Cost:** None.
