# A frozen sandbox kept the kernel sending probes

**Showed:** 10,000 connections with a keep-alive of one second made 39,000 segments a second.

**Cause:** The freezer does not stop timers.

**Fix:** Init sets `TCP_KEEPIDLE` and `TCP_KEEPINTVL` for the tenant, to at least 10 s, and [sockets are counted](udp_buffers_escape_memory_limit.md). The script's sandbox now causes 150 segments a second.

**Test:** `test_keep_alive_probes_are_at_least_ten_seconds_apart`.

**Cost:** A round trip to init for each of those options. A dead peer is noticed later than a shorter keep-alive asked for.
