# File locks were shared between sandboxes

**Showed:** `flock` on the handler's file was refused in a second sandbox, and `flock` on the interpreter's to another tenant.

**Cause:** Code and images are bind mounts of the same inodes.

**Fix:** Init takes up each `flock`. It lets the kernel lock a file of the sandbox's own, and keeps the locks on read-only mounts in a table, in which a lock lasts while any of the sandbox's processes has that open file. `fcntl` can take only read locks on such files, which never conflict, except on the four devices, which [are no longer shared](device_locks_shared_between_sandboxes.md). An overlay mount would not have helped, because clones inherit their template's mounts.

**Test:** `a_file_lock_holds_within_its_sandbox_and_reaches_no_other`, in the sandbox crate.

**Cost:** Each `flock` takes a round trip to init. One that waits for a shared file looks again every 10 ms, and any signal that is handled interrupts it. A sandbox may hold 128 such locks.
