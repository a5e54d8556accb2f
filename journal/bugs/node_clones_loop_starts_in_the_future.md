# A Node clone's loop could start in the future

**Found by:** the differential test of Node's imports, once, in [an emulated machine](../emulated-runs.md).

**Showed:** `performance.nodeTiming.loopStart` was later than `performance.now()`.

**Cause:** Node takes the origin of `performance` as it is loaded, and the start of `process.uptime` a little later. A clone gave both the second, but the milestones still counted from the first.
So its `performance.now()` was behind by that gap. It showed if the template had been held up between the two for longer than the clone took to start. Any busy machine could do that.

**Fix:** A clone keeps the gap.

**Test:** The case "the origin of time is before the start of the uptime", which failed on each Node before.

**Cost:** None.
