# Refilling a store took longer and longer, and over a minute on a starved machine

**Showed:** In an audit at a load average of up to 280, the time from a fault of a NATS disk until all stores were whole grew from 8 s to
71, where `nodes_recover` allows 60.

**Cause:** Probably the logs, which only grow during an audit; its record does not say which gauge lagged. For each of the three stores,
each control node read every log from all three, and it copied 32 small batches at a time.

**Fix:** A control node reads a log once from each store, and then again only the part that another lacks. It copies a megabyte at a time.
With 100,000 batches (57 MB) at a load average of 70, a refill took 12 and 15 s where it had taken 18 and 16, with 57% of the CPU. The time
still grows with what a store must be given, as it has to.

**Test:** `test_a_repair_reads_a_log_once_from_each_store_and_once_more_to_copy_it` in `tests/test_log_store.py`.

**Cost:** A control node holds the IDs of one log from all stores at once: by estimate, 150 bytes for each batch. Sound stores count as whole
again only when the refill of the third has ended or failed.
