# Commands aborted when they could not print

**Showed:** With their output on a full disk, commands panicked, with exit code 134. `key create` failed, and left in force a key that nobody had seen.

**Cause:** Only a closed pipe was expected, and only `key rotate` took its key back.

**Fix:** They say so and exit with 1. `key create` takes its key back too.

**Test:** `test_a_command_that_cannot_print_fails_and_leaves_no_key` in `tests/test_keys.py`.

**Cost:** None.
