# A machine that was added later was open to functions

**Found by:** A model testing suspected bugs.

**Showed:** A tenant was granted the network that the cluster's machines lie in. Its function read the metrics of a dispatcher on a new machine.

**Cause:** Each node read the machines from its topology, once.

**Fix:** Every node but the stores links to every placement node. Those pass the links' source addresses, the addresses in the peers' certificates and those in their own topology on to workers, dispatchers and control nodes, whose one egress policy then
refuses them. So pollers and image pulls are covered too, and it needs no etcd. A worker also resets connections that were made before. Init asks its worker about every address.

**Tried:** The first fix went by the source address alone, left out control nodes, and had init ask about public addresses only if the cluster already had one. So a machine that called from another
address, or had the first public one, stayed open until the workers were restarted. Telling running inits to begin asking was weighed. But the worker would not know the connections that they had made before, and so could not end them.

**That caused a bug,** which a model testing invokes found. Every certificate also names 127.0.0.1, so the worker's sweep took init's connection to the relay for one to an added machine, and reset functions' calls every 30 s.
The sweep now leaves the loopback alone.

**Test:** `tests/test_added_machines.py`, and `test_a_withdrawal_leaves_a_functions_calls_to_the_platform_alone`. Pollers and pulls have no test of their own.

**Cost:** Every outbound connection waits for one question to the worker, which [added 0.16 ms](../private-networks.md) in one busy run, and waits while the worker is paused.
So a stall of the worker may now hold up any sandbox that has connected, and [excuses its timeouts](busy_worker_hides_a_timeout.md) as `OutcomeUnknown`.

A poller's connection that was open before the machine joined is not ended.
