# A worker that is lost while unheard leaves no notice

**Found by:** It was on record in `journal/logs-in-the-bucket.md`.

**Showed:** While the control nodes were paused, a function first ran on a worker, which then came back with an empty disk. The function's log said nothing.

**Cause:** Owners were asked for a silent worker's last lease, but once its next life had been heard their answer could be about that one, and was ignored.

**Fix:** None. An attempt told every function if a worker came back without its disk, and had been neither heard nor asked about for over 20 s. That gave the notice, but broke an existing test
of the witness, and was left out. It also missed a worker that is cut off, starts a function and is lost within 6 s.

**Test:** `nor_if_it_was_unwatched_for_just_long_enough_to_start_a_function` went with that attempt, so there is none.

Owners could close it by remembering which functions they granted on each host. That was not tried.
