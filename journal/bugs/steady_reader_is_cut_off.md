# A client that read steadily got a truncated answer

**Found by:** a model checking a record of clients' calls under faults.

**Showed:** A client that read a public URL at 40 kB/s got 2.9 of 5.9 MB. So did an invoke during a restart of its front-end.

**Cause:** Progress was judged by what the HTTP server took. The kernel buffers megabytes, so the server took nothing for over 5 s while the client read.

**Fix:** Bytes that the client has acknowledged count too. They come in bursts, so a burst counts for up to a minute.

**Test:** `tests/test_slow_readers.py`.

**Cost:** A client that stops reading can keep its connection, or a stopping front-end, for up to a minute more.
