# Without root, a lock on a device reaches other tenants

Open. It is what [giving each sandbox its own devices](device_locks_shared_between_sandboxes.md) leaves.

**Showed:** On a worker that lacks `CAP_MKNOD`, one tenant's `fcntl` write lock on `/dev/null` was in another's way.

**Cause:** The kernel lets only the machine's root make a device, so such a worker binds the machine's into every sandbox.

**Tried:** Making the nodes, which was kept, and which the kernel refuses here. The filter can't refuse these locks alone, since it sees a descriptor's number and not its file. Passing every
`F_SETLK` to init [made SQLite fail under signals](byte_range_locks_escape_memory_limit.md).

**Test:** `test_a_lock_on_a_device_reaches_no_other_tenant_on_a_worker_that_cannot_make_devices`, expected to fail.

**Weighed, and not built:** On such a worker alone, init could answer `F_SETLK` on a device itself. A tenant that raced past it would harm nobody, since its victim's lock would never reach the kernel. But static programs' SQLite
would then [fail under signals](signal_interrupts_static_programs.md), which is far more common than a lock on a device.
