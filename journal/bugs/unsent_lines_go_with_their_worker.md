# Open: a worker that loses its disk loses its unsent lines

**Found by:** It was on record in `docs/logs.md`.

**Showed:** About half a second of lines, and more in an outage. The log says so.

**Why no fix is whole:** A line that only one machine has is lost with it, so an answer would have to wait until a second machine has its run's lines. Invokes must go on while every control node and the bucket are down,
and printing must fail none. Take such an outage that lasts until the second machine's room is used up: the run must be answered, and its lines have one copy at best. Lines of unfinished runs would need each `print` to wait as well.

**Not tried:** Sending each run's lines to a second worker before its answer. That would save finished runs' lines outside long outages, for a round trip in every invoke that prints, and would show one worker another's tenants' lines.

**Test:** `test_an_answered_runs_lines_outlast_its_workers_disk`, expected to fail.
