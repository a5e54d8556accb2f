# One clone can use up its siblings' timers

Open. No fix was built.

**Found by:** a model reviewing templates.

**Showed:** A clone made 1,024 timers with `timer_create`, and a sibling could then make none. Fresh processes have that many each.

**Cause:** The kernel counts queued signals and pipes' pages by user, and a family is one user.

**Why it stays:** A clone could have a user of its own only if its template, which runs the tenant's code, had `CAP_SETUID` over a range of users, and could then take a sibling's.
A higher limit only moves the point at which it is reached, and each queued signal takes the kernel's memory. Only sandboxes of the same version are harmed.

**Test:** `test_a_clones_timers_leave_its_sibling_some`, expected to fail.
