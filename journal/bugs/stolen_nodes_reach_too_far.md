# A node that is broken into reaches further than its work needs

Open, but for [a worker's false hosts](stolen_worker_presents_false_hosts.md). Nothing was built for the parts that could be fixed.

**Found by:** It was on record in [the security review](../security-review.md).

**A worker can attract any function.** An honest worker with idle seats is given cold starts, with their code and variables. A stolen one that runs the same program, and copies what arrives, sends the same bytes. So no rule of placement can
tell them apart. Only proof from the hardware, or workers that are kept for one tenant, would.

**It can speak for any function of a tenant that it has served,** since its proof is for the tenant. A proof for each function would gain only the time that attracting the others takes.

**Front-ends and dispatchers hold the seal key, and can write to etcd.** A front-end must check any tenant's signature, and serve any function's secrets, while etcd and control are down, and after a restart.
So whoever has its disk can sign as any tenant, and change that tenant's functions through the API, whatever etcd allows. Keys that are derived for a day would bound that in time, but then an outage of a day stops every invoke.
A dispatcher needs less: it could be given only its mappings' secrets, under another key. That, and replacing the seal key, need a new stored format.

**Certificates never expire.** No node has the authority's key, so nothing could renew them, and an expiry would stop a cluster that had been left alone. [Replacing the authority](../../docs/upgrades.md#replacing-the-certificate-authority) ends them all.

**Test:** The last two in `tests/test_known_security_issues.py`, expected to fail.
