# One tenant's far-off crons stopped every control node

**Found by:** A model straining the control plane.

**Showed:** Eight scalable targets, each with 199 actions that were due in the year 4996, took 15 s of both control nodes' main
threads each minute.

**Cause:** One search walked through 3,000 years, every action was searched again whenever one came due, and 50 bookings were
taken in one step.

**Fix:** `cron.rs` searches only the months and years that an expression names, up to 2199 as in EventBridge. An action that is
not due takes one search. One round takes about 100 KiB of a tenant's bookings, which also keeps it within etcd's limit on a
transaction. The same change accepts `L-2`, and counts a year of `*/3` from 1970.

**Test:** `test_an_action_that_would_take_a_search_of_centuries_is_refused` in `tests/test_bookings.py`. Also the tests of
`calendar.rs`.

**Cost:** A cron that is due only after 2199 is refused. A tenant whose 100 bookings all have 200 actions, and are due together,
waits up to 25 s for the last.
