# Plain HTTP was served to other machines by default

**Found by:** a model reading the manual for unsafe defaults.

**Showed:** Secrets and signed requests, which can be replayed for five minutes, crossed the network in the clear unless the operator forbade it.

**Cause:** `frontend_requires_tls` was false by default.

**Fix:** `configure` and `up` set it for a new cluster whose front-ends other machines can reach.

**Tried:** Changing the default itself, which [broke upgrades](upgrade_refuses_plain_http_and_succeeds.md).

**Test:** `tests/test_tls_by_default.py`.

**Cost:** A new cluster behind a load balancer that ends TLS must set it to false. An older cluster serves plain HTTP until its operator sets it.
A front-end can't tell a load balancer that has ended TLS from a client on an open network, so only the operator can.
`test_an_older_cluster_refuses_plain_http_too` is expected to fail.
