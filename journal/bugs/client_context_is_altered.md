# A client context was altered on its way

**Showed:** Its numbers were rounded and its keys sorted.

**Cause:** The front-end parsed it and wrote it afresh.

**Fix:** It is only checked, and its line breaks and tabs become spaces.

**Test:** `test_a_client_context_reaches_the_handler_unaltered` in `tests/test_bad_input.py`.

**Cost:** None.
