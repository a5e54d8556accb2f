# Write locks on devices were shared between sandboxes

**Showed:** One tenant's handler took an `fcntl` write lock on a byte of `/dev/null`, and another tenant's was refused the same lock.
So a tenant could hold up another's function that locks a device. The same went for `flock` on standard input.

**Cause:** Every sandbox on a machine had the same inodes for its four devices, and may open them for writing. The
[fix for `flock`](file_locks_shared_between_sandboxes.md) does not cover `fcntl`. And standard input was opened outside the sandbox, on a mount that is not read-only.

**Fix:** Each ordinary sandbox and each template makes its own four nodes, in a small read-only `/dev`, and opens standard input there.

**Test:** `test_a_lock_on_a_device_reaches_no_other_tenants_sandbox` and `test_a_lock_on_standard_input_reaches_no_other_tenants_sandbox`.

**Cost:** One more file system for each sandbox that is not a clone, and one more mount for a clone to copy. Only the machine's root can make a device, so a template's clones, which
are of one version, share its nodes, and a worker without root or `CAP_MKNOD` shares the machine's. [Read locks on other files](read_locks_are_seen_by_other_tenants.md) can still be seen.
