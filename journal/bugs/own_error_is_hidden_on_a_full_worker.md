# On a full worker with cgroup v1, a handler's own error becomes `OutcomeUnknown`

Open for cgroup v1.

**Found by:** a model checking its record of clients' requests against the promises.

**Showed:** Beside a growing tenant on workers of 800 MB, two handlers that threw were told "It failed while its worker had no more memory for this account". Three events that threw ran again at once, two of them though they allowed no retry.

**Cause:** At a tenant's grant, cgroup v1 fails a system call with `ENOMEM`, where v2 delays it. So any failure of a run whose tenant has been there may be the platform's.

**Tried:** Believing the handler's error, as with v2. The test below then passed, but in `test_a_system_call_that_is_refused_before_the_worker_looks_is_not_the_handlers_error` a refused write became the function's `OSError`. That costs an event an attempt for the platform's fault, and so can lose it. An extra run loses nothing.

**Why nothing tells them apart:** The kernel counts a refusal only in the tenant's cgroup, and the same count rises for a page fault that merely waited. The error's text proves nothing, since a handler or its library may catch `ENOMEM` and throw its own.
[Credit](../memory-grants.md#credit-for-cgroup-v1) makes it rare for a tenant within its share.

**Test:** `test_a_handlers_own_error_stands_though_it_has_waited_for_memory`, expected to fail with cgroup v1.
