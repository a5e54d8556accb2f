# A node that froze at etcd's gate stopped the two sound members

**Showed:** A node was paused while its gate copied another member's database. That member grew to its quota, its
defragmentation waited for the copy, and etcd had no majority until the paused node was killed.

**Cause:** etcd holds a read transaction for as long as the copy lasts, and only the client had a timeout. This came with the
[gate's check of the other members](rolling_restart_spreads_etcd_damage.md).

**Fix:** etcd pings a client that has been silent for 5 s, and hangs up after 5 s more.

**Test:** `test_etcd_hangs_up_on_a_client_that_has_frozen` in `tests/test_etcd_gate.py`.

**Cost:** A node that is paused for over 10 s dials etcd again when it wakes.
