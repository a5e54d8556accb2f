# Before Linux 6.4, a sandbox could see that `/proc/1` exists

**Showed:** In `make test-vm`, reading `/proc/1/cmdline` in an ordinary sandbox gave `EPERM`, not `ENOENT`. Nothing of init could be read.

**Cause:** Init reads the clock to drop late events. The first reading looks for the vDSO, and without `PR_GET_AUXV` it opens `/proc/self/auxv`. That left the name in the kernel's cache of the
sandbox's `/proc`, and `hidepid` hides only names that are not cached.

**Fix:** The guard reads the clock once, before any init is forked.

**Test:** `test_init_is_hidden_from_its_sandbox`, which refuses `PR_GET_AUXV` by a filter.

**Cost:** None.
