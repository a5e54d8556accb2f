# The right to a destination was checked only when it was set

**Found by:** It was on record in the manual.

**Showed:** A function went on sending records to its destination after its role had lost the right to invoke it.

**Cause:** Only control looked at the role.

**Fix:** The owner gives the version's role with an event's terms, if the account has roles. The dispatcher judges it by a current
copy of the account before it stores a record. An event that succeeded and whose record is denied becomes a dead letter,
`DestinationDenied`.

**Test:** `test_a_destination_gets_no_record_once_the_right_to_invoke_it_is_withdrawn` in `tests/test_event_protection.py`.

**Cost:** One more round trip to the owner for each record of an account that has roles. It holds from cluster version 11.
