# `setsid` and `setpgrp` failed in a clone

**Found by:** a model testing clones against fresh processes.

**Showed:** Either call raised `PermissionError`.

**Cause:** A clone led its own session, which a leader can't leave.

**Fix:** The short-lived process that forks the clone starts the session. Init checks that the session was started inside the clone's pid namespace, so no other sandbox can be in it.

**Test:** "a session of its own" and "a process group of its own", in `exact_starts/python.txt`.

**Cost:** Nothing.
