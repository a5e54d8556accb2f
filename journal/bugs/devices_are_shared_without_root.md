# Without root, a lock on a device reaches other tenants

Open. It is what [giving each sandbox its own devices](device_locks_shared_between_sandboxes.md) leaves.

**Showed:** On a worker that lacks `CAP_MKNOD`, one tenant's `fcntl` write lock on `/dev/null` was in another's way.

**Cause:** The kernel lets only the machine's root make a device, so such a worker binds the machine's into every sandbox.

**Tried:** Making the nodes, which was kept, and which the kernel refuses here. The filter can't refuse these locks alone, since it sees a descriptor's number and not its file. Passing every
`F_SETLK` to init [made SQLite fail under signals](byte_range_locks_escape_memory_limit.md).

**Test:** `test_a_lock_on_a_device_reaches_no_other_tenant_on_a_worker_that_cannot_make_devices`, expected to fail.

## Init answers locks on devices

We built this: every `F_SETLK` goes to init, which grants one on a device without asking the kernel, and lets the others through. It would be for such workers alone. The test above then passed. Three runs of each, in a clone on a busy machine:

| | Now | With it |
|---|---|---|
| A commit of SQLite's | 53 to 85 µs | 1.9 to 2.8 ms |
| `EINTR` in 10,000 locks that are made as a static program's, beside a timer of 1 ms | 0 | 146 to 155 |
| Two processes of one sandbox lock the same byte of a device | The second is refused | Both have it |

So it gave two wrong answers to functions with no neighbour, and was undone.

## Refusing such workers

This was weighed, and not built. The worker's systemd unit runs as root with every capability, so no cluster that is installed as the manual says has the bug. What is left is `lanternfish up` as an ordinary user, and a worker that an operator has confined.
Refusing the first would end development without root. Refusing a second tenant there would end the lab and the tests too. Such a worker logs a warning if it is not root, and `lanternfish doctor` then fails its check.
