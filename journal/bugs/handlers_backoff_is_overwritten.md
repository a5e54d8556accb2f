# A mapping overwrote its handler's own back-off

**Found by:** A model testing outside services.

**Showed:** A handler hid its failed SQS message for 600 s. With a batching window it ran at 0, 7 and 14 s, and was dead-lettered.

**Cause:** A lane that had hidden messages for other than the queue's timeout set that again after a failure. That was so with any window, and in every FIFO queue. A run that took half of the timeout was extended, which did the same.

**Fix:** The visibility is set before the run, and never after. SQS can't be asked what a handler has set, so the only safe rule is to make no call.

- If the queue's timeout covers the function's, as Lambda demands, messages are hidden for the whole run at once. The receive asks for that, so most batches need no further call.
- Otherwise, and when a slow init outlasts that time, a run is extended 3 s before its time is up, and only by the queue's timeout.

A long run used to be extended by the function's whole timeout, which also kept a FIFO group from overlapping a lost dispatcher's run, though only if that dispatcher had lived to extend it.
Now a FIFO batch that has been received before waits for the runs from before a takeover, as a Kafka partition does. That holds whatever the visibility.

**Rejected,** for a queue whose timeout is the shorter:

| Design | Why not |
|---|---|
| Refuse such a mapping, as Lambda does | Mappings that work today would stop |
| Hide for the function's timeout before the run | A failure would come back after up to 15 minutes, where the queue says 30 s |
| Extend once by the function's timeout, and set the queue's again after a failure | That is the bug, for every long run. Handlers back off at their end |

**Left:** An extension replaces what a handler has set before it. Without it, the message would run twice.

**Test:** `tests/test_mapping_receipts.py`, and those in `sqs/visibility.rs`.

**Cost:** Where the two timeouts are equal, a failure comes back 4 s later. A standard queue's message may run beside a lost dispatcher's long run sooner than before.
