# Commands waited for ever on a frozen front-end

**Showed:** `rollback`, `limit` and `key revoke` were still silent after 150 s.

**Cause:** Only reads had a timeout.

**Fix:** A change waits for 70 s and the time to send its body, and a synchronous invoke for 900 s more. The command then exits 1,
and says that the call may have worked.

**Test:** `test_a_change_gives_up_on_an_endpoint_that_never_answers` in `tests/test_commands.py`.

**Cost:** An upload over a line of under 20 kB/s may be given up.
