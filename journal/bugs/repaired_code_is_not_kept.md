# Code that was copied to a damaged store was not kept

**Showed:** One bit flipped in the length of the first message of code, on each store in turn. Each was called whole, and in the
end no store had any zip.

**Cause:** The server dropped the damaged file but still counted its messages, so its limit of one message for each subject
deleted the new copy. Control took the acknowledgement for proof.

**Fix:** The server indexes mended files afresh: see
[repaired_log_is_cut_at_next_restart](repaired_log_is_cut_at_next_restart.md). Control reads each repaired zip back, and checks
its hash, before it counts it.

**Test:** `tests/test_damaged_stores.py`: `test_a_store_that_is_called_whole_has_its_code[length]`.

**Cost:** One more read of each zip that is repaired (reasoned).
