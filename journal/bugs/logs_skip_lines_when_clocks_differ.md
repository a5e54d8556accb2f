# Reading logs skipped lines when clocks differed

**Showed:** With a worker's clock 30 s ahead of the stores', a read gave 1,038 of 3,000 lines and reported the end.

**Cause:** Pages are ordered by the workers' clocks and found by the servers', with a margin of 2 s, where operators are allowed a
minute.

**Fix:** A worker reads each server's clock every 10 s. A batch whose time is over a second from a server's clock, for whatever
reason, is stored there as [late](logs_lost_when_stores_are_replaced.md). Readers search those from a minute earlier, and to the
end.

**Test:** `test_every_page_is_read_though_a_workers_clock_is_ahead` in `tests/test_log_store.py`.

**Cost:** One more request to each store for a read. While clocks differ by over a second, each page reads the rest of the log.
Workers need a new permission, so until a store has been upgraded all their batches count as late there; upgrade control nodes
before workers, or reads miss those batches until you do.

**Tried:** On paper, a margin of a minute for all batches. Each page would read two minutes of a busy function's log, even where
clocks are right.
