# A revocation that was saved could be answered "nothing was changed"

**Showed:** Found by reading. If etcd failed just after an operator had revoked a tenant's key, the 503 said that nothing was changed.

**Cause:** That call makes a second write, and passed its error on as it was. Two others can fail after they have had an effect:

- A hand-over reads etcd until the heir has the partition. That read's error said the same, though the heir's bid might land.
  A review found its last exit too: after 10 s it answered 409, "did not take the partition", and a paused heir took it on waking.
  The request named no epoch, so it could even undo a later change of owner.
- A command that makes several calls, such as `deploy` or `events purge`, printed its last call's error and nothing else.

Every other change ends with its one write and the wait for the owner, whose error says that the change is saved.

**Fix:** The revocation says that the key is gone, and the hand-over that it may have happened. A command that has made a change says that its
earlier changes stand. A hand-over that has asked its heir ends in 503, never in 409, and says that the heir may still take the partition.
The request names the epoch that is to end, and the heir bids for no other.

**Test:** The two tests that end in `is_not_said_to_have_changed_nothing`, and
`test_a_command_that_fails_part_of_the_way_says_that_its_changes_stand`, in `tests/test_control_faults.py`.
`test_a_hand_over_to_a_paused_heir_is_not_said_to_have_failed` there, and `crates/lease/tests/hand_over.rs`.

**Cost:** The request to the heir has one more field, which is part of version 7 of the protocol. A hand-over to a node that is down gets 503 in place of 409.
