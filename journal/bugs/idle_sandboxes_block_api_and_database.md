# After a burst, idle sandboxes cut their tenant off from the API and its database

**Found by:** A model checking a record of the whole cluster.

**Showed:** A function had 100 runs, each with ten connections to the API. With nothing running 15 s later, the tenant's other functions could neither invoke nor reach their granted database.

**Cause:** A relayed connection held a place in its tenant's quota for as long as it lived, and init's question about a private address needed a place too.

**Fix:** At the quota, the relay closes the connection that has been quiet longest, of a sandbox that has no run and awaits no answer. The tenant's own go first. Questions have a small quota of their own as well.

**Test:** `only_the_quietest_connection_of_a_sandbox_without_a_run_is_evicted` in `crates/worker`.

**Cost:** A sandbox may find a kept connection closed, as after the front-end's idle timeout. Runs that are under way can still use up their tenant's quota.
