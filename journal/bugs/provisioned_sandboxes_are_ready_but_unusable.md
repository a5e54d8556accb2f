# Provisioned sandboxes were `READY`, but could not be used

**Found by:** A model testing the core of a synchronous invoke.

**Showed:** In three ways. A worker that was stopping kept 4 of 12. A small reservation left 8 of 16 on hosts where the function had no allowance. And an init that always failed was `READY` while clients invoked it.

**Cause:** Every seat of the version counted, unless its host was silent or drained.

**Fix:** A sandbox is available only if it is known to be initialized, its host is not stranded, and it is within that host's allowance. A host is also stranded while it is stopping, and once it has been shunned for a second.
Sandboxes that can't be leased are replaced, and the misplaced ones lose their protection. The trial of a new version uses the same count.

**Test:** Three stories in `crates/proof/src/stories/usable_hosts.rs`.

**Cost:** A sandbox that began with a cold invoke counts only when that run has ended. For up to one init after a takeover, a lease that waits for a start still counts, since a report does not tell it from a run.
