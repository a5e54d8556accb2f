# One tenant's unread results made a front-end refuse every tenant

**Showed:** 28 unread results on one HTTP/2 connection got another tenant's invokes 429, for as long as it stayed open.

**Cause:** Results could go on to twice the budget, in the counter by which requests were judged.

**Fix:** As [stranger_without_key_refuses_everyone](stranger_without_key_refuses_everyone.md).

**Test:** `test_a_result_that_fills_the_memory_unread_shuts_nobody_out` in `tests/test_frontend_memory.py`.

**Cost:** See there.
