# One flipped bit in a store kept a dispatcher from using it

**Found by** `test_every_disk_is_damaged_in_turn_and_repaired[flip_a_bit_in_every_file]`, which failed once in a full run.

**Showed:** After a restart, one dispatcher lost its connection to the damaged store four times a second, for the rest of the test. That store's replicas were never whole again.
Seven of its eight streams had had a damaged message removed.

**Cause:** NATS's checksum covers a record's subject and payload as one run of bytes, and not the subject's length. So a bit flipped there passed the server's check and ours. The subject then took in some of the payload,
and reached the client in a header that is not UTF-8, at which the client hangs up. The damaged file was not kept, so this is inferred from the logs and from the new test.

**Fix:** An event's record is damaged if its subject's length is not that of the subject with which it begins. It is removed and repaired like any other.

**Test:** The same test, with `flip_a_bit_in_a_subjects_length`.

**Cost:** None.
