# One address's small unfinished uploads made a front-end refuse every tenant

**Showed:** 280 connections, each with all but the last byte of 64 KiB, got another tenant's invokes 429.

**Cause:** Each connection's first 64 KiB were always welcome, and counted in the sum by which others were judged.

**Fix:** As [stranger_without_key_refuses_everyone](stranger_without_key_refuses_everyone.md). Tenants behind the flooder's
address are still served.

**Test:** `test_small_unfinished_uploads_shut_nobody_out_even_behind_their_address` in `tests/test_frontend_memory.py`.

**Cost:** See there.
