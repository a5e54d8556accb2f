# A tenant that used many front-ends got the sum of their rates of events

**Found by:** It was on record in the journal.

**Showed:** With a rate of 1 MiB a second, four front-ends accepted 12 MiB in 1.8 s.

**Cause:** Each had a token bucket of its own.

**Fix:** The shard's dispatcher, which reads every event, keeps one bucket for each tenant. Its heartbeats name those that are in
debt, and each front-end raises its own debt to that. An event counts as of when it was accepted, so a log that is read late
throttles nobody.

**What is left:** Each front-end can let one burst through before it hears. While no dispatcher runs, each keeps its own rate.
Ticks and destinations' records have their own.

**Test:** `test_a_tenant_has_one_rate_however_many_front_ends_it_uses` in `tests/test_event_limits.py`.

**Cost:** A field in heartbeats, from cluster version 11. A tenant that sent over 64 MiB a second in all needs a higher
`event_write_mb_per_s`.
