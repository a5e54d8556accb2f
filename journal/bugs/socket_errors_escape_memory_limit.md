# Queued ICMP errors escaped the memory limit

**Showed:** A function of 128 MB held 305 MB of errors on 1,680 sockets.

**Cause:** A socket's error queue is charged to no cgroup.

**Fix:** `IP_RECVERR` and `IPV6_RECVERR` succeed and do nothing. Transmit timestamps fill the same queue and need no option, so `SO_RCVBUF` does nothing either, and [sockets and their queues are counted](udp_buffers_escape_memory_limit.md).

**Test:** `test_no_option_enlarges_a_queue_that_is_not_charged_or_shortens_a_timer`.

**Cost:** A function can't read ICMP errors from the error queue, or choose a receive buffer's size. TCP still tunes that itself.
