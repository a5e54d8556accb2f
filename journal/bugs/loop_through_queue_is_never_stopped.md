# A loop through an SQS queue was never stopped

**Found by:** A model testing outside services.

**Showed:** A handler that sent each message back to its own queue ran until the test ended it at 40, though its function was set to `Terminate`.

**Cause:** A mapping's run had no count of runs, and ignored its messages' `AWSTraceHeader`.

**Fix:** A run carries its messages' counts on, and the owner refuses the 17th as it does any other. Those messages fail, so the queue's redrive policy keeps them.

A run has one header, and a batch has many:

| The run's count is | Result, by reasoning |
|---|---|
| The batch's highest | Under steady traffic, messages that are each sent on just once inherit from one another, until sound ones are stopped |
| Its lowest | A loop that shares its batches with new messages never ends. Anyone who may send to the queue decides that |
| **Each message's own** | Chosen. Only messages with the same count for this function run together. A standard queue's are sorted by it, and a FIFO queue's batch ends where it changes |

Other functions' counts are those of the batch's shortest chain, so a forged header can't spoil its neighbours' invokes. Kafka's clients pass no trace header on, so a loop through a topic is not stopped, as on Lambda.

**Test:** The last four in `tests/test_mapping_receipts.py`.

**Cost:** A function that feeds its own queue gets smaller batches, unless it allows recursion.
