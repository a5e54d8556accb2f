# A mapping polled for a moment after it was disabled

**Found by:** A model that compared the manual with P21.

**Showed:** A message that was sent after the call had returned was received and given back. That used up its receives, and can dead-letter it.
By reading, a batch in hand could also start up to 500 ms after the call.

**Cause:** A long poll lasts 3 s, and closing it does not stop a queue from handing out a message. A poller confirmed its settings at most twice a second.

**Fix:** The call that disables or deletes an SQS mapping waits until its dispatcher has no poll under way. After 5 s without that word it answers `Disabling`, as Lambda does.
A model testing queues found the same after a limit of 0 or a suspension, so those calls wait too. Deleting the function did not, nor did deleting its alias or version.
Each call had to remember the wait. Now the one place that saves an account compares which mappings can be polled before and after, and the answer waits for those that have stopped. That covers a lost secret or role as well.
A tenant's deletion had no gap, since it takes a suspension first.
A poller confirms its settings before its first poll, and before every batch.

**Test:** `test_a_message_that_is_sent_after_its_mapping_was_stopped_is_not_received` in `tests/test_mapping_losses.py`.

**Cost:** Those calls take up to 3 s. Each batch asks the owner one more question, whose effect on a mapping's rate was not measured.
A dispatcher that has just lost the shard is not asked, and may have one poll under way. It runs nothing that this brings.
