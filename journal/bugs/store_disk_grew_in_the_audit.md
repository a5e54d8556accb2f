# A store's disk grew all through the hour's audit

**Showed:** A NATS server's disk grew by over 2 MB a minute, to 140 MB, and had not levelled off.

**Cause:** It is the logs, and no leak. Each of the audit's runs prints a line and leaves a report, which are kept for seven days,
and the logs were far below their quotas. In an audit of two minutes the logs' files grew to 13 MB, while the events' stayed
between 1 and 3 MB and the code's under 1. With a quota of 4 MB, 45 MB of lines a minute and a stream of events, the logs' files
went up and down between 23 and about 105 MB for seven minutes: the server frees trimmed lines every two minutes.

**Fix:** None is needed. `docs/limits.md` now mentions the two minutes.

**Test:** `test_a_dead_letter_does_not_keep_later_events_on_disk` and the tests of log quotas bound what the streams hold.

**Cost:** None.
