# A worker that came back while the stores were down started a replaced runtime

**Showed:** A worker was killed or paused, `runtime add` returned, all NATS servers were killed, and the worker came back. Its new sandboxes had the old image.

**Cause:** Workers learned of runtimes only from the stores, and went by their last list when none answered.

**Fix:** Placement nodes tell workers the list too. A worker that has not read the store's for 5 s refuses to start a runtime whose image differs from that. Other runtimes start as before.
If the placement nodes are cut off from etcd as well, and so have missed the change, nobody whom the worker can reach knows of it.

**Test:** `test_a_worker_that_returns_while_the_stores_are_down_starts_no_replaced_image` in `tests/test_added_runtimes.py`.

**Cost:** That runtime's cold starts get 503 on such a worker until a store is back. The link has a new message, which is part of version 8 of the protocol.
