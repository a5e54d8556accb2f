# A drain capped functions below their limits

**Found by:** A model testing the core of a synchronous invoke.

**Showed:** Two of three workers were drained while they finished long runs. Of 12 invokes within a limit of 12, 8 ran, and the rest waited and timed out.

**Cause:** Allowances were spread over the whole roster, and a host stays on that until its runs have ended.

**Fix:** The ring is a part of the roster. A draining host leaves it at once. Stopping hosts leave it when they are half of any six neighbours, which is when they could cap some pool. Majorities are
still of the roster, and the old ring is kept as a past one. This waits for cluster version 11.

**Test:** `nor_do_workers_that_finish_long_runs_before_they_are_drained_or_stop` in `crates/proof`.

**Cost:** One more write in a drain. A stopping host that has left the ring needs etcd to return to it.
