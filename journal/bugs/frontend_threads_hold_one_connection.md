# A front-end with many threads held one connection on each

**Showed:** `lanternfish-lab run leases --cases bare --stretch 0.3` reported over 45,000 `NoTimelyAnswer`, all while the hosts were being filled. At `--scale 0.3` it reported none.

**Cause:** The front-end, and not the lab. A thread's room for clients was its part of the limit on open files, less its worst case for links and management calls, and at least 1.
When management calls got three lanes, that worst case rose from 393 files to 649. With a limit of 20,000 and the scenario's 32 threads, a part is 623.
So each new connection evicted one that had no run yet, with its requests unread. At the smaller scale there are only ten threads.

**Wrong guess:** That the lab's HTTP/2 client mishandled a GOAWAY from a connection that was shed. Nothing was shed.

**Fix:** `frontend/descriptors.rs` divides the files. Links come first, counted only for the threads that hold them. Management calls and spare files get at most a quarter of the rest each, and the proxy's lanes shrink to fit.
If a thread would still have under 100 connections, fewer threads start, with a warning.

**Not chosen:** Refusing to start would stop a rolling upgrade on a machine that can serve well with fewer threads.

**Checked** with `--cases bare --stretch 0.1 --scale 0.1 --rate 1000 --set frontend_threads=32`, on three cores with 20,000 files, once each: 0.4.0 had 5,496 violations in 12,800 invokes, and the fix none.

**Test:** `tests/test_frontend_files.py`, both of whose cases lose connections with 0.4.0, and the unit tests of `descriptors.rs`.
