# `down`, or a second at concurrency 0, dead-lettered waiting messages

**Found by:** A model testing the fixes to the triggers.

**Showed:** Five messages in a window, with `maxReceiveCount` 1, never ran.

**Cause:** `down` stopped workers together with dispatchers. A mapping that could not run for any reason was treated as disabled.

**Fix:** Dispatchers stop first. A poller whose mapping is enabled but can't run asks for no more, and keeps what it holds hidden
for a minute.

**Test:** `test_neither_a_moment_without_concurrency_nor_down_uses_up_a_receive` in `tests/test_mapping_losses.py`.

**Cost:** `down` takes up to one grace period more while events or messages are running.
