# Write locks on devices are shared between sandboxes

Open.

**Showed:** One tenant's handler took an `fcntl` write lock on a byte of `/dev/null`, and another tenant's was refused the same lock.
So tenants can signal to each other, and can hold up a function that locks a device. Lock a file in `/tmp` instead.

**Cause:** Every sandbox on a machine has the same inodes for its four devices, and may open them for writing. The
[fix for `flock`](file_locks_shared_between_sandboxes.md) does not cover `fcntl`.

**Fix:** None has been tried.

**Test:** `test_a_lock_on_a_device_reaches_no_other_tenants_sandbox` in `tests/test_known_issues.py`, expected to fail.
