# `invoke --json` altered numbers

**Showed:** 2^64 + 1 was rounded, and so was one double in twelve.

**Cause:** The result was parsed and printed again.

**Fix:** Only its whitespace is changed.

**Test:** `test_invoke_prints_numbers_as_the_handler_returned_them` in `tests/test_commands.py`.

**Cost:** None.
