# Nothing was polled with Lambda's usual SQS policy

**Found by:** A model testing the triggers.

**Showed:** With only `ReceiveMessage`, `DeleteMessage` and `GetQueueAttributes` allowed, no message ran.

**Cause:** The poller began with `GetQueueUrl`.

**Fix:** If that is refused, the URL is built from the endpoint and the ARN.

**Test:** `test_lambdas_own_permissions_are_enough_and_a_failed_deletion_is_tried_again` in `tests/test_mapping_losses.py`.

**Cost:** None.
