# A forged exit let code outlive its timeout

**Showed:** A handler wrote an `Exited` reply without a status, and ran for 425 ms past its timeout.

**Cause:** That reply was taken for the end of init, so the worker waited to hear how init had ended before it killed anything.

**Fix:** It is now `Runtime.InvalidResponse`, and the sandbox is killed at once.

**Test:** `test_a_forged_exit_is_an_invalid_response`.

**Cost:** None.
