# A filter with a dotted name deleted every message

**Found by:** A model testing the triggers.

**Showed:** `{"body": {"order.state": ["paid"]}}` was accepted, and deleted `{"order": {"state": "paid"}}` with no run.

**Cause:** A name was looked up whole. EventBridge joins names with dots on both sides.

**Fix:** Names are split at dots, in the pattern and in the message. A pattern may be 128 levels deep.

**Test:** `test_a_filter_reads_any_json_and_names_with_dots` in `tests/test_mapping_losses.py`.

**Cost:** None.
