# Zips that are being fetched can fill a small disk for code

Open. No fix was tried.

**Showed:** With `code_cache_mb=150` on a disk of 300 MB, a hog slept in evicted code and kept asking for zips of 25 MB. Four of a neighbour's 31 cold starts got 503.

**Cause:** Cached and recalled code may take 31/16 of the cache, and a zip is written to the disk before its room is reserved. Those may take 512 MB together, which the last sixteenth covers only
from a cache of about 8 GiB. The default is 10.

**Fix:** Not fixed. Room for a zip should be reserved before it is fetched.

**Test:** `tests/known_bugs/worker/zips_being_fetched_fill_the_disk.py`, expected to fail, though not every time.
