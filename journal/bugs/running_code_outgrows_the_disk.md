# Code that long runs keep can outgrow a disk of twice the cache

Open. No fix was tried.

**Showed:** With a cache of 100 MB on a disk of 210, a hog slept in 188 MB of code, and an ordinary neighbour called 14 functions of 4 MB. A third tenant's cold starts then got 503, 8 of 8.
On a larger disk four hogs took 344 MB, and 288 before [shares were made max-min fair](sleeping_runs_keep_neighbours_code_out.md).

**Cause:** A load within a tenant's share evicts a hog's running code, which frees no disk. So one hog can keep nearly twice the cache, with a whole cache of others' code on top.

**Fix:** Not fixed. Running code should not count as freed once the disk is spoken for, and a hog would have to be held to less, so that the neighbour is not merely refused sooner.

**Test:** `tests/known_bugs/worker/running_code_outgrows_the_disk.py`, expected to fail.
