# A machine that was added later was open to functions

**Found by:** A model testing suspected bugs.

**Showed:** A tenant was granted the network that the cluster's machines lie in. Its function read the metrics of a dispatcher on a new machine.

**Cause:** Each node read the machines from its topology, once.

**Fix:** Every worker, front-end and dispatcher links to every placement node. Those pass the links' source addresses on to workers, dispatchers and control nodes, whose one egress policy then
refuses them. So pollers and image pulls are covered too, and it needs no etcd. A worker also resets connections that were made before. Init asks its worker about every private address, and about
public ones too if the cluster has public addresses.

**Test:** `tests/test_added_machines.py`. Pollers and pulls have no test of their own.

**Cost:** In a cluster with public addresses, every outbound connection waits for one question to the worker. Two cases still need a restart of the workers: a machine that reaches placement from another address than
its own, and a cluster's first public address.
