# On a full worker with cgroup v1, a handler's own error becomes `OutcomeUnknown`

Open for cgroup v1, where a tenant meets its hard limit: beyond its share, or on a worker that only small tenants have filled.

**Found by:** a model checking its record of clients' requests against the promises.

**Showed:** Beside a growing tenant on workers of 800 MB, two handlers that threw were told "It failed while its worker had no more memory for this account". Three events that threw ran again at once, two of them though they allowed no retry.

**Cause:** At a tenant's grant, cgroup v1 fails a system call with `ENOMEM`, where v2 delays it. So any failure of a run whose tenant has been there may be the platform's.

**Tried:** Believing the handler's error, as with v2. The test below then passed, but in `test_a_system_call_that_is_refused_before_the_worker_looks_is_not_the_handlers_error` a refused write became the function's `OSError`. That costs an event an attempt for the platform's fault, and so can lose it. An extra run loses nothing.

**Why nothing tells them apart:** The kernel counts a refusal only in the tenant's cgroup, and the same count rises for a page fault that merely waited. The error's text proves nothing, since a handler or its library may catch `ENOMEM` and throw its own.

**Fixed beside a large tenant.** We had written that [credit](../memory-grants.md#credit-for-cgroup-v1) made this rare within a share. That was wrong: beside a hog, 50 to 60 of 75 small tenants' events ran again after throwing.

| Change | Ran again, of 75 |
|---|---|
| A wait on credit refuses nothing, so only the kernel's count of refusals hides an error | 1 |
| Memory is [taken back at once](neighbours_init_starves_for_memory.md), and a small tenant has credit beside any large one | 1, 1 |
| An idle tenant has 16 MB of credit. It had 1 MB of slack, and met its limit as it woke | 0, 0 |

With three hogs, or with other small tenants' inits at the same moment, 13 and 7 of 32 still ran again. A log of each refusal showed a credit of zero: it was withdrawn whenever the kernel's victim changed, until the new one's processes had been marked.
A small tenant's credit now stays while any large tenant is marked, and one stays marked for 10 s after the worker was full. None of 32 then ran again, in one run of each.

**Test:** `test_a_handlers_own_error_stands_though_it_has_waited_for_memory`, expected to fail with cgroup v1. `test_a_neighbours_own_error_stands_though_it_has_waited_for_a_hogs_memory` has what is fixed.
