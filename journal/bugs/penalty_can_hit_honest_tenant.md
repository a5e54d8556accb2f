# The CPU penalty can hit an honest tenant, and does not always save a sale

Open.

**Showed:** By reading: a tenant that uses over half of a worker and keeps starting processes or sandboxes, as a sale does, is held to an
eighth if another tenant's clone stalls. That probably failed 7.2% of one sale's buyers at 13e24a1. And on a slow or busy machine, up to 12%
of the buyers of the lab's hostile sale are refused in spite of the penalty.

**Cause:** The kernel's cgroup lock is shared by the whole machine, only idle cores relieve it, and nothing counts one tenant's forks.

**Fix:** Not fixed. [Two attempts failed](neighbours_clones_get_busy_tenant_penalized.md).

**Test:** `a_sale_that_starts_many_sandboxes_is_not_penalized` in `cpu_shares.rs`, expected to fail. The hostile sale needs a whole machine,
so it is only in the lab.

**Cost, measured alternately on one slow machine:** in three hostile sales 7454c13 failed 9.5%, 0 and 0 of the buyers (p99 unbounded, 403 and
20 ms), and the present code 20.9%, 4.3% and 0 (unbounded, 1,486 and 503 ms).
