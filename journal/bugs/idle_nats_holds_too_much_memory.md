# An idle NATS server held more memory than the audit allows

**Showed:** At e9f0d96 the audit's `nothing_leaks` failed with seed 7 (720 s) and seed 58313 (600 s). A minute after the load, three of their
six NATS servers had grown by 132 to 138 MB, where 128 are allowed. After 144 MB of events and a repair, all three servers of a small
cluster held about 210 MB, and still did 70 s later.

**Cause:** No leak. A server reads and writes through buffers of 8 MB, which it keeps in pools, and a repair reads every block. Go frees
such a buffer only after three garbage collections. By `/debug/vars`, an idle server allocated 0.2 MB a second, and was 50 MB short of its next
collection, so it got only the one that Go starts every two minutes. What it held when the load ended stayed for minutes.

**Fix:** When a server that was busy becomes idle with a heap of over 32 MB, its warden sends it messages that nobody listens to, enough
to start a collection every two seconds, and ten at most. The 210 MB now fall to between 11 and 14 within 15 s.

**Test:** `test_stores_give_back_the_memory_of_a_repair_once_they_are_idle` in `tests/test_damaged_stores.py`. The audit's bound is unchanged.

**Cost:** About 300 MB over the loopback, and under a second of the server's CPU, after a busy time such as that one. A server whose
indexes alone are over 32 MB gets all ten collections each time.

**Tried:** `GOGC=10` in place of 30: two of the three servers still held 169 and 181 MB after 70 s. A fixed limit
[had failed before](../audit.md). The profiler can start a collection directly, but listens on the server's public address, with no login.

**Taken out again.** The design review found the fix worse than the fault: 300 MB of refused messages, to free sooner what Go frees by itself in about six minutes. It asked for the audit's bound to be corrected instead.
A bound of 256 MB would have passed a real leak of that size. So `nothing_leaks` still allows 128, but gives a NATS server that holds more 400 s to free it. The test went with the mechanism.

**Put back.** That wait eased a check that had failed. A model restoring eased checks ran the deleted test again: a minute after 120 MB of events and a repair,
the servers still held 181 to 188 MB. The mechanism, its test and the audit's single sample are all back.
