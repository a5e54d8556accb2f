# An account with a limit of 5 had 40 runs at once

**Showed:** As in [the other report of this bug](moved_reservation_escapes_tenant_limit.md), and in every run of the check under faults,
where a function gained a reservation while the shared pool was full.

**Cause:** The same.

**Fix:** The same.

**Test:** The same.

**Cost:** The same.
