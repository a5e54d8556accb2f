# One clone can use up its siblings' timers and pipe buffers

Open.

**Found by:** a model reviewing templates.

**Showed:** A clone made 1,024 timers with `timer_create`, and a sibling could then make none. Fresh processes have that many each. So it is with pipes that are enlarged to 1 MB.

**Cause:** The kernel counts queued signals and pipes' pages by user, and a family is one user.

**Why it stays:** A clone could have a user of its own only if its template, which runs the tenant's code, had `CAP_SETUID` over a range of users, and could then take a sibling's.
Only sandboxes of the same version are harmed. Past the user's pages, a sibling's new pipes still work, with a smaller buffer. That limit is a sysctl of the whole machine.

**Tried:** Lifting `RLIMIT_SIGPENDING`, so that each clone is bounded by its own memory. A sibling then got its 100 timers beside a clone with 200,000, where it had got none. But the limit also bounds the queue of signals, which the kernel walks with interrupts off.
With 200,000 queued, taking one signal lasted 22 to 26 ms, against under 0.1 at 1,024. Any tenant could then stall a core of the machine at will, so it was undone. A limit in between is again one that a clone can use up, since the kernel compares each process's limit with the user's count.

**Tried outside the platform:** A user for each clone. The template's namespace mapped eight users, and each clone entered one of its own, in which it was still 993. That mends both: two clones each got 1,024 timers and 192 large pipes, where the second had got none.
It took 4 ms for each clone. It was not built in, because the tenant's code in the template would have to enter user namespaces, where it has every capability, and change its user. The filter forbids both, and the bug harms only the tenant's own version.

**Test:** `test_a_clone_leaves_its_sibling_some`, for timers and for pipes, expected to fail.
