# A machine's removal or new address reaches other nodes only when they restart

Open. No fix was attempted, and neither has a test.

**Showed:** A tenant's database got a former worker's address, and functions got `EACCES` there despite their grant. And while a store machine was being replaced at a new address, a tenant's change waited 9 to 10 s.

**Cause:** The addresses that are closed to tenants only grow. A placement node at a new address can be given partitions before control nodes know where it is.

The [live list of workers](replacing_workers_makes_every_frontend_unready.md) can't open an address, since a worker that is only cut off drops from it too, and must stay closed to tenants. That takes a record of which machines
belong to the cluster.
