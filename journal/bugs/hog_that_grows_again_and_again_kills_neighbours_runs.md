# A tenant that grew again and again got a neighbour's runs killed

**Showed:** On 800 MB, a tenant kept taking all that it could in 20 small processes. A neighbour whose invokes each take 60 MB lost 3 to 7%
of them (28% at 7454c13).

**Cause:** A small tenant may grow by more than is available, since the worker takes memory from the largest for it. When it was quicker than
the worker, the kernel killed the largest *process*, which was its own. And two tenants were each offered nearly all that was available.

**Fix:** The processes of the largest tenant, if it holds a third of the worker, get an `oom_score_adj` of 1,000, and all others have 500
(`oom_victim.rs`). So the kernel takes from that tenant, whoever is allocating, on either version of cgroups. And between two readings a tenant may
take half of what is available, or 12% of the worker if that is more.

**Test:** `test_a_quick_run_outlives_a_tenant_that_has_filled_the_worker_with_small_processes` in `tests/test_small_machine.py`.

**Cost:** A tenant that takes over half of an empty worker within 100 ms is killed, where it could take 85%. Visiting the largest tenant's
processes takes up to 2% of a core. When the machine itself runs out, another program that holds over half of it may now be killed before a sandbox.
