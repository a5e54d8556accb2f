# An idle NATS server holds more memory than the audit allows

Open

**Showed:** At e9f0d96 the audit's `nothing_leaks` failed with seed 7 (720 s) and seed 58313 (600 s). A minute after the load, three of their
six NATS servers had grown by 132 to 138 MB, where 128 are allowed. The others had grown by under 100. Seed 58313 passed this check at
7454c13 and at db9b594. Nothing was lost, and no answer was wrong.

**Cause:** Not shown. All three servers had been repaired or restarted in the two minutes before, and another fell from 153 to 38 MB while
idle. So it is probably cached blocks that Go has not yet given back, and no steady leak. A repair now copies logs too, and is read back,
which may have raised it.

**Fix:** None was tried. Take a heap profile after a repair first. [A lower `GOGC`](../audit.md) helped before.

**Test:** Only the audit, as above, which is too long for `make test`. Its bound is unchanged.
