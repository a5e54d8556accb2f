# A function with a small limit could depend on one worker

**Showed:** With one of three workers stopped, up to 8 of 150 functions with a limit of 1 could not run at all.

**Cause:** Such a pool is confined to four neighbours on the ring, and the ring was sorted by a hash, so all four could be one worker's.

**Fix:** The owner spaces each machine's hosts evenly round the ring, and each worker's within those. The order is recorded in the cell, so
a successor needs to know nothing of workers. A cell without one is read in the old order, which is kept as a past roster.

**Test:** `test_no_small_function_depends_on_one_worker` in `tests/test_routine_work.py`, and
`no_pool_is_confined_to_one_worker_or_one_machine` in `spread.rs`.

**Cost:** A new field in the cell, which doubles the roster's size there. A machine with over three quarters of a partition's hosts can
still have four in a row.
