# `logs --follow` ended at a load balancer's first error

**Found by** a model testing the clients.

**Showed:** Behind a proxy that answered 502, 503 or 504 for 2 s, it exited with code 1.

**Cause:** Only the cluster's own kinds of error counted as temporary.

**Fix:** For any read, a 5xx or 429 that is not the cluster's counts as being out of reach. Other calls keep exit code 1, since an invoke behind such an answer may have run.

**Test:** `test_commands.py::test_logs_follow_outlasts_a_load_balancers_errors`.

**Cost:** None.
