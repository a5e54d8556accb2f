# A worker that has been broken into can keep the log store full

Open.

**Showed:** With one worker's certificate, 3 MB sent to each log store of 2 MB filled it, and each then refused another worker's batch.
Trimming makes room every second, and a flood that goes on takes that room again, so everyone's new lines are delayed or dropped.
[Stored lines are safe](stolen_worker_erases_logs.md).

**Cause:** All workers write to one stream, which refuses new lines when it is full. NATS has no limit on one user's rate.

**Fix:** None has been tried.

**Test:** `test_a_worker_that_has_been_broken_into_leaves_room_for_anothers_lines` in `tests/test_known_issues.py`, expected to fail.
It shows the refusal after one burst, and does not keep the flood up.
