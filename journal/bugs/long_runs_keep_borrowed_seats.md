# Long runs keep a neighbour from its share of seats

Open.

**Showed:** On a host of 64 seats, 60 of one tenant's runs slept. A neighbour that wanted 12 runs at once got 503 for 8 of them, for as long as they slept.

**Cause:** Free seats may be borrowed, and a running invoke can't be taken back. Only [a sixteenth](../overload.md) is kept for others.

**Fix:** None is possible while seats are lent and runs are not killed. When the first tenant asks, nothing says that the second will. To have the second's
half ready, we must either refuse the first beyond half of an empty host, or kill its runs later. Either fails invokes too, and a third tenant would need the same again.
No smaller loan mends that: if the nth tenant to arrive could always have 1/n of the seats, and keep them, they would add up to 1 + 1/2 + 1/3 + ... hosts.

**Test:** `test_a_tenant_gets_its_share_of_seats_beside_runs_that_sleep`, expected to fail.

**Cost:** None.
