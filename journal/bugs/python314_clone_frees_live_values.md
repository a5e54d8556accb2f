# A Python 3.14 clone freed values that were still in use

**Showed:** A price of 19.99 that was made at import, and then read 2^30 times in a clone, became `Infinity`, with status 200.

**Cause:** A template made its constants immortal by writing to their reference counts. Python 3.14's interpreter goes by a flag in the object's header instead, so it added to those counts while nothing subtracted from them. They wrapped to zero.

**Fix:** `runtimes/native/immortal.c` does this only on Python 3.13, and only if `None` has the count that it expects, which rules out a free-threaded build. 3.11 has no immortal objects.

**Test:** `reading_a_value_in_a_clone_leaves_its_reference_count_as_it_was`, in the sandbox crate, on all three Pythons that we ship.

**Cost:** At most about 1 ms in a Python 3.14 clone's first invoke, by the figures in [priming.md](../priming.md). It was not measured again.
