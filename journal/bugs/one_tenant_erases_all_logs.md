# One tenant's log pushed out everyone else's

**Showed:** A tenant printed tiny lines for a while and then long ones, within every rate. A quiet tenant's log went from 20 lines
to none, with no notice.

**Cause:** A limit in bytes was turned into a number of batches to keep, by their average size. Each round deleted tiny batches
and freed almost nothing, so the stream filled, and a full stream deleted its oldest lines whoever had printed them.

**Fix:** Control reads a log's oldest batches, adds up their sizes, and purges up to that sequence number. It counts the log again
just before, so two control nodes don't both take the excess. And a full stream [refuses new lines](flood_outruns_log_trim.md).

**Test:** `test_a_log_is_trimmed_by_size_and_only_beyond_its_quota` in `tests/test_log_store.py`, and
`test_a_flood_that_outruns_trimming_pushes_out_nobody_elses_lines` there.

**Cost:** Each control node reads what it deletes, from each store.
