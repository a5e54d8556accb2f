# A frozen sandbox kept the kernel sending probes

**Showed:** 10,000 connections with a keep-alive of one second made 39,000 segments a second.

**Cause:** The freezer does not stop timers.

**Fix:** `TCP_KEEPIDLE` and `TCP_KEEPINTVL` succeed and do nothing. Init sets them to 30 and 15 s on each outbound connection, where they matter.

**Test:** `test_no_option_enlarges_a_queue_that_is_not_charged_or_shortens_a_timer`.

**Cost:** A function can't choose its keep-alive times.

**Tried:** Having init see the calls, which stops the excess at once. But a call that waits for init can be interrupted by a signal, so SQLite, `socket` and `setsockopt` now and then failed with `EINTR`.
