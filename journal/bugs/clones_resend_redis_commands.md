# Clones sent a Redis command again

**Showed:** One `INCR` that the template had not awaited was carried out again by each of four clones.

**Cause:** `ioredis` was recognized as a client that reconnects, and it sends unanswered commands again when it does.

**Fix:** [The rule](../exact-copies.md): only an idle connection in an HTTP pool may be closed for clones. Those of `ioredis`, of Python's `redis` and of the function's own code prevent cloning.

**Test:** `test_no_clone_inherits_a_redis_client_that_priming_used`, and `a_connection_outside_an_http_pool_prevents_cloning` in the sandbox crate.

**Cost:** Such a function has ordinary starts until a hook closes the connection.
