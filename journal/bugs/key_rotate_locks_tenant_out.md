# `key rotate` revoked the old key without having shown the new one

**Showed:** With nobody reading its output, the command exited 0 and left the tenant with no key that it knew.

**Cause:** Printing ignored a broken pipe.

**Fix:** A secret that can't be printed is an error, in `key create` and `tenant create` too. `key rotate` then keeps the old
key and revokes the new one.

**Test:** `test_rotating_into_a_pipe_that_nobody_reads_keeps_the_old_key` in `tests/test_keys.py`.

**Cost:** None. A reader that dies after the key has been written to its pipe can't be noticed.
