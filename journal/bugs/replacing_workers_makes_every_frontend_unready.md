# Replacing the workers made every front-end unready

**Showed:** Once the last of a cluster's first workers had been replaced, every front-end's and dispatcher's `/ready` gave 503, though invokes worked. A load balancer would have dropped them all.
A dispatcher also stood by for not reaching workers that had been removed, and every caller went on dialling those for good.

**Cause:** A caller knew the workers of its topology, and any that a lease had named. It never forgot one, and readiness counted only the first kind.

**Fix:** Each placement node tells its callers which workers have reported to it and are still linked. A caller dials those that join. It forgets one that has been on no list for 5 s, if it has no link to it either.
Readiness counts links by the peer's role.

**Wrong guess:** That counting by role would be enough. A front-end that the load balancer has dropped gets no invoke, so no lease would ever have named the new workers to it.

**Test:** `tests/test_fleet.py`.

**Cost:** One message, from protocol 12. It carries only changes, at most ten times a second. If the workers become records in etcd, only the list's source changes.
