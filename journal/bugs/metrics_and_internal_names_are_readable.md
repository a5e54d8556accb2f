# Metrics need no key, and functions resolve internal names

Open. Neither breaks a promise. [`VpcConfig`](vpc_config_is_only_stored.md), which was listed with them, is now refused.

**Found by:** a model reading the manual for unsafe defaults.

## Metrics

No label names a tenant or a function, and functions can't reach the ports.

**Tried:** A bearer key on `/metrics`. Ten nodes of thirteen then answered 401 without it, as they would to every installed Prometheus and to 0.3.0's `upgrade`. The three members of etcd still answered 200: the stock server has no such setting.
And the ports are plain HTTP, so the key would go, with each scrape, to the very stranger whom [the threat model](../../docs/security.md#the-threat-model) has listening between machines.

Only TLS with a client's certificate would keep that stranger out. Prometheus would need one from the cluster's authority, and a new one at each stage of a replacement, or its alerts go blind just after a break-in. That was not built.

**Test:** `test_metrics_need_a_key`, expected to fail.

## Names

A function can learn the address of a name in the operator's own zones, though it can't connect there.

**Tried:** Init answered "no such name" in place of any answer with an address that the sandbox may not reach. That hid a name that was asked over UDP, but not the same one over TCP, which goes straight to the name server. It also turns the promised `EACCES`,
which says that a grant is missing, into a failed lookup, which says that the name is wrong. So it was not kept.

**No whole fix is possible,** even with a relay for TCP. An answer does not say whether its zone is internal. An internal name with a public address, or with only text, gets the same bytes as a public one, so whatever hides the first hides the second.
Only the name server knows, so workers that run strangers' code should be given one without those zones.

**Test:** `test_a_function_does_not_learn_the_address_of_an_internal_name`, expected to fail.
