# A NATS node that was restarted could run without its companion

**Showed:** On a busy machine, `node restart nats-0` once never saw it ready. The server ran, with no metrics, no scrub and no watch on its disk.

**Cause:** A companion is killed when its server ends, and nothing waits for it. It still held the metrics port when the next one started, and
that one exited.

**Fix:** The new companion waits for the port.

**Test:** `test_a_nats_node_waits_for_the_port_that_its_last_companion_still_holds` in `tests/test_restart.py`.

**Cost:** None.
