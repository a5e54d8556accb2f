# Partly open: a worker that was lost while unheard left no notice

**Found by:** It was on record in `journal/logs-in-the-bucket.md`.

**Showed:** While the control nodes were paused, a function first ran on a worker, which then came back with an empty disk. The function's log said nothing.

**Cause:** Owners were asked for a silent worker's last lease, but once its next life had been heard their answer could be about that one, and was ignored.

**Fix:** If a worker comes back without its disk, and for over 20 s it was neither heard nor asked about, its list is not believed, and every function is told.

**Test:** The first in `tests/test_lost_machines.py`. `nor_if_it_was_unwatched_for_just_long_enough_to_start_a_function` is expected to fail.

**Cost:** A needless notice in every log after such a loss.

**Still open:** A worker that is cut off, starts a function and is lost within 6 s, or is back empty within 20 s. To a control node that is the same as a worker that simply died.
Owners could close it by remembering which functions they granted on each host. That was not tried.
