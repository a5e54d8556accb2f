# A control node whose clock was ahead took over a live pull

**Found by:** a model reading the code.

**Showed:** With one control node 50 s ahead, an image's layer was fetched a second time while the first pull was sound.

**Cause:** A lease of 15 s was written by one node's clock and judged by another's, and clocks may differ by 60 s.

**Fix:** A node takes over a lease only after it has watched it go unrenewed for 15 s, as Kubernetes' leader election does. The stored end remains the fencing token. It comes from the stores' clock, for the sake of 0.4.0's nodes, and always rises.

**Rejected:** Judging by the stores' clock alone. With two NATS servers down it is either a node's own again, or makes a takeover wait two minutes.

**Test:** `test_a_node_whose_clock_is_ahead_does_not_take_over_a_pull`.

**Cost:** After a restart of every control node, a pull is taken over in 15 s, even if its lease had long expired.
