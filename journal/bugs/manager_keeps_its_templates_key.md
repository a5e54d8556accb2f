# With SnapStart, a manager kept its template's key

**Found by:** a model testing whole projects.

**Showed:** In a clone, a `multiprocessing.managers.BaseManager()` that the import had made had another key than `current_process()`. A fresh process has one for both, and a proxy that is sent through a pipe relies on that.

**Cause:** [Each clone draws a new key](small_differences_of_clones.md) for its `Process` objects. A manager has a copy, as has any code that read the key, and bytes can't be changed.

**Fix:** Reading the key during init counts as a random draw, so the version starts ordinarily. If the tenant accepts that draw, clones keep the template's key everywhere. Default clones already fork at such a reading.

**Test:** `a_copy_of_the_multiprocessing_key_counts_as_a_draw`.

**Cost:** Such a version has no SnapStart until the draw is accepted, or moved to a hook.
