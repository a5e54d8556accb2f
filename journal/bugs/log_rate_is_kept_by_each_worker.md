# No bug: each worker keeps its own rate of logs

**Found by:** It was on record in `journal/event-fairness.md`.

**Why that is right:** `docs/limits.md` gives `log_write_mb_per_s` as a bound "from one worker", and it is enforced as given. It protects that worker's buffer and link, which are not shared between workers.
What workers do share is the shard's holder and the bucket. Those have the daily quota, which the holder keeps for the tenant however many workers it uses, and beyond which workers are told to send only counts.
So the sum of the rates decides only how soon a tenant uses its day. No invoke, event or change waits for logs. A rate for the whole cluster would drop lines of a sale that are within their quota, and are kept today.

**Test:** `test_a_flood_beyond_the_daily_quota_is_counted_and_costs_no_other_log_a_line`, and `a_flood_loses_only_its_own_lines_and_is_told_how_many`.
