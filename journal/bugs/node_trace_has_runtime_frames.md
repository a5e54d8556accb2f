# A Node error's trace had the bootstrap's frames

**Showed:** `trace` had `at invoke (/var/runtime/bootstrap.cjs:197:22)`, which the compatibility page says it doesn't.

**Cause:** The error's stack was passed on whole.

**Fix:** Frames in `/var/runtime` are left out. Those of Node's own modules stay, as those of Python's standard library do.

**Test:** `a_stack_trace_has_none_of_the_bootstraps_frames`, in the sandbox crate.

**Cost:** None.
