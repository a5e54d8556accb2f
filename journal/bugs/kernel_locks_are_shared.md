# A tenant can slow others' starts through the kernel's locks

Open.

**Found by:** the lab's hostile tenant.

**Showed:** Beside a fork bomb, nine buyers in ten were refused, because their clones waited for the kernel's cgroup lock. A thaw waits for it too.

**Cause:** Every fork and exit takes a lock that is the whole machine's, and so does making, joining, freezing or thawing a cgroup. A sandbox needs a cgroup, and a tenant must be allowed to fork.

**Tried:** [Some thirty variants](../kernel-locks.md) of priorities, quotas and ways to move a clone were built and measured. Quotas that keep cores idle were kept, and took the failed buyers from 95% to between none and 2%. None ends the wait, which only a kernel for each tenant would.
Before Linux 6.18 a quota can also pause a process that holds the lock. `tests/hostile/test_stalling.py` passes on an emulated 6.1, but no sale has been measured there.

**Test:** `test_a_frozen_sandbox_serves_an_invoke_while_the_lock_is_busy`, expected to fail. A library stands in for the lock's holder, since a real one would stall the whole machine.

**Cost:** The quotas that were kept hold a hog below the cores that it could have used.
