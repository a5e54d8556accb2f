# Metrics need no key, and functions resolve internal names

Open. Neither breaks a promise, and nothing was built.

**Found by:** a model reading the manual for unsafe defaults.

**Metrics.** No label names a tenant or a function, and functions can't reach the ports. Every installed Prometheus and load balancer reads them without a key, so requiring one would blind the alerts of a cluster as it is upgraded.

**Names.** A function can learn the address of a name in the operator's own zones, though it can't connect there. An answer does not say whether its zone is internal: such a name may have a public address or only text, and a public name may have a private address,
as a granted database's does. Dropping answers with private addresses that are not granted would hide a part, but init would have to parse and relay DNS over TCP too, and a refusal by name would no longer be `EACCES`.
Only the name server knows, so workers that run strangers' code should be given one without those zones.

**`vpc_config`** is of the same kind. It names AWS's subnets and security groups, whose rules can't be read here. Refusing it would fail modules that 0.3.0 applies. The manual no longer says that every setting which protects less is refused.
