# A worker that is cut off in just the wrong way can start a replaced runtime

Open. Found by reading, and not seen. No fix was tried for this case alone.

**Cause:** `runtime add` can't reach the worker, which keeps a link to a placement node and keeps reading a store that has missed the change. It then never counts itself as [having been away](worker_without_stores_starts_replaced_runtime.md).
Also, a firewall that rejects connections makes a placement node look as if it were not running.

**Fix:** Not fixed. Distrusting the store whenever a placement node knows better would refuse starts while control nodes are down, as an earlier attempt did. The command could instead fail while a silent worker is still serving.

**Test:** None.
