# A change that was saved could be answered with 429

**Showed:** CreateFunction got 429 while its tenant's results piled up unread, and the function existed.

**Cause:** An answer of over 4 KiB that had no room was replaced by a 429, whatever the call had done.

**Fix:** Such an answer uses its connection's own 72 KiB. If the client has filled those too, a change gets a 500 that says
whether it was saved.

**Test:** `test_a_change_is_answered_although_unread_results_have_filled_its_tenants_share` in `tests/test_frontend_memory.py`.

**Cost:** None.
