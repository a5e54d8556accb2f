# Any tenant's reads could starve a slow change

**Showed:** A control node was 0.7 s from etcd each way, and four tenants listed their functions. An operator's new key got 500 after 45 s.
Without the readers it took 7 s.

**Cause:** The [intents](change_in_doubt_lands_after_its_read.md) that settle a change in doubt. Every tenant's read cancelled the operator's
intent, and did so after a second. The change took that for a lost race, and tried 30 times.

**Fix:** A tenant's read minds only that tenant's intent. Only a list of keys also minds the operator's, which may be a revocation. A read waits
for 3 s, the longest that a round trip to etcd may take. And no commit is sent more than 8 s after its change was first worked out: the client
is then told that nothing was changed.

**Test:** `test_a_tenants_reads_do_not_cancel_an_operators_change`, `test_a_read_waits_for_a_change_that_is_slow` and
`test_a_change_that_reads_keep_cancelling_soon_gets_an_error` in `tests/test_control_faults.py`.

**Cost:** The first read after an abandoned change takes 3 s, where it took one. A change that has lost races for 8 s gets 503. So does one
whose front-end takes over 3 s to say that the client still waits, if a read cancels it each time.
