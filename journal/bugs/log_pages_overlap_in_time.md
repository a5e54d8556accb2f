# Lines of different sandboxes step back in time between two pages

No bug, but the order was not documented.

**Showed:** With four sandboxes printing on two workers, a page began up to 63 ms before the last one ended. Each run's lines were in
order, and none was lost or repeated.

**Cause:** A log is paged in the order in which workers sent their batches, and only a page is sorted by the time of its lines.

**Fix:** None. No document had promised an order across sandboxes, and `docs/logs.md` now states the one that holds. Exact order of time can't be had
from a log that is still being written: `START` is sent up to 15 minutes after its time, and a worker that was cut off sends lines of
any age. For a finished log it would take reading all the rest of the log for every page.

**Cost:** None.
