# One missing segment made all earlier lines of its shard unreadable

**Found by:** It was on record in `docs/logs.md`.

**Showed:** A read got 503 unless it began after the gap, so one object cost up to a week of a 32nd of the tenants' logs.

**Cause:** A segment may have late lines of any earlier time, and nothing else records which.

**Fix:** A forward read whose range ends before the gap gets every line that was stored before it. Its last page has a token for what arrived since, and only that is refused.
So the lines can be had, and no read that may be short ends as if it were whole.

**Test:** `the_lines_before_a_missing_segment_can_be_read_and_that_read_ends_only_when_it_is_back`.

**Cost:** None.

**Not done:** Lines between two gaps, or within two minutes after one, still can't be read. A read across a lost object of logs or usage must fail, since it can't be whole.
