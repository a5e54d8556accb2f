# A stranger with no key could make a front-end refuse every tenant

**Showed:** 6,000 unsigned HTTP/2 requests whose refusals were never read got another tenant's invokes 429, on a thread with 16
MB.

**Cause:** A thread had one counter of memory, with the rule that nobody may hold more than is left free. Refusals, results and
each connection's first 64 KiB were let past that rule and still counted, so one client could fill the counter.

**Fix:** No byte is let past the rule any more. There are budgets for unproved uploads, refusals, public URLs, signed requests
and results. What must be kept beyond a share goes to 72 KiB that belong to the connection and count against nobody else. A client
that has no room even for a refusal has the stream reset and its connection shed. An upload that stalls checks its share twice a
second, since a dozen addresses could otherwise each take half of what the last had left.

**Test:** `whatever_one_client_does_a_newcomer_is_served` in `admission/memory.rs`, and
`test_refusals_that_a_stranger_leaves_unread_shut_nobody_out` and `test_stalled_uploads_from_many_addresses_give_way` in
`tests/test_frontend_memory.py`.

**Cost:** Reasoned. With every budget full a thread holds 6.5 times `frontend_thread_memory_mb`, where it was twice, beside the
connections' own. That takes many addresses and many tenants at once.
