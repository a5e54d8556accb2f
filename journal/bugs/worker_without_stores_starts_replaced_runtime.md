# A worker that came back while the stores were down started a replaced runtime

**Showed:** A worker was killed or paused, `runtime add` returned, all NATS servers were killed, and the worker came back. Its new sandboxes had the old image.

**Cause:** Workers learned of runtimes only from the stores, and went by their last list when none answered.

**Fix:** Placement nodes tell workers the list too. A worker that has not read the store's for 5 s refuses to start a runtime whose installed image is not that of the newest list. A server that has missed the change does not count as read. Other runtimes start as before.
While a worker is silent, `runtime add` succeeds only once every placement node that is running has the change.

**Tried:** Comparing only the lists missed a worker that was paused while it installed the image, and one that read a stale server, before or after it heard from a placement node. Taking every new link for an absence refused starts after a placement node's restart, so now all links must have been lost.

**Test:** `test_a_worker_that_returns_while_the_stores_are_down_starts_no_replaced_image` and the four after it, in `tests/test_added_runtimes.py`.

**Cost:** That runtime's cold starts get 503 on such a worker until a store is back, even if `runtime add` is still waiting for it. So they do if all its links to placement nodes broke while a change has yet to reach the stores. `runtime add` fails, though the change is saved, while both a worker and a placement node are silent, as when a machine with both has lost power. The link has a new message, which is part of version 8 of the protocol.
