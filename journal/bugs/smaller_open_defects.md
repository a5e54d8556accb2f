# Smaller defects that a review of the fixes found

Open. No fix was tried for any of them.

**Without a test, and mostly found by reading:**

- **Deleting a function that has versions is slowed while its tenant is over a rate**, since it writes `used-numbers`. It is not refused.
- **A node that has just lost a partition refuses even a cut-off owner's**, for 30 s to 10 min.
- **If etcd dies of a disk that looks sound**, `trust-peer` refuses and advises `trust-disk`, which the gate ignores. Empty the disk first.
