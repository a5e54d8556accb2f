# An account's limit could be passed by moving a reservation

**Showed:** A tenant with a limit of 4 had 40 runs at once. It filled a reservation, lowered it to 0 or deleted the function, and gave the
reservation to the next function.

**Cause:** An owner compared each pool with its own limit. The limits add up to the account's at each moment, but a run outlives the limit
that it was granted under. The simulator's judge also looked at one pool at a time.

**Fix:** `Pool::Account` counts all of a tenant's runs, and an invoke needs room there too. It has its own recount, and its 429 is the
account's. Runs that are left behind in a move count. After a takeover with a silent host, each pool whose limit has been lowered is charged
what it may have beyond that limit, and deleted functions the sum of their limits (`Allowances::deleted_limit`).

**Test:** `test_runs_count_against_the_account_after_their_reservation_is_gone` in `tests/test_limits.py`, and
`crates/proof/src/stories/accounts.rs`. The judge now checks the account, and without the fix it fails at seed 20 (clause
`account-limit-under-faults`). Three older stories now give their tenant a spare reservation, since the account's limit would otherwise hide
the loss of the clauses that they guard.

**Cost:** Two more table look-ups for each lease. The protocol's version rises to 6, so this upgrade needs a full stop. A tenant that has
lowered a limit or deleted a reserved function just before or after a takeover with a silent host may get 503 until its longest timeout has
passed.

**Tried:** At first that charge alone decided, so deleting a function that had never run could block others in a nearly empty account. An invoke
is now also admitted if the account has room with every pool's whole charge counted.

The judge at first excused any 429 while the account's limit of invokes was in flight, refused ones included, so a flood on one function
would have hidden a false 429 on a reserved one. Now it counts only invokes that held a lease, and excuses nothing unless one of them has
outlived its limit.
