# A brief SQS error made a whole batch run again

**Found by:** A model testing the triggers.

**Showed:** After 0.4 s of 503s, all 200 messages that had succeeded ran again.

**Cause:** One failed call or entry gave up all later deletions after 150 ms.

**Fix:** Each entry of a deletion or a change of visibility is tried again while its message is hidden, for 1 to 60 s, unless the
refusal is final. SQS's limit of 12 hours is counted from the receive.

**Test:** `test_lambdas_own_permissions_are_enough_and_a_failed_deletion_is_tried_again` in `tests/test_mapping_losses.py`.

**Cost:** A lane may spend a minute on its deletions.
