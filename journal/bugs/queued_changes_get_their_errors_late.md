# One tenant's changes that wait in line get their errors late

Open

**Showed:** Three changes at once on a full etcd got 503 after 7.5, 7.5 and 8.5 s. With etcd down, each change that waits at a control node
adds a second for the next. An error is promised within about 8 s.

**Cause:** A tenant's changes take turns at each control node, and one that is stuck keeps the turn for a second. A change's time limits
begin with its turn.

**Tried:** Nothing was built. Counting from the call's arrival would also fail changes that wait in line while all is well, as deletions do
that are slowed by their rate. Those that wait should fail only once the one ahead of them has found etcd out of reach.

**Test:** `test_changes_that_wait_in_line_get_their_errors_in_time` in `tests/test_known_issues.py`, expected to fail.
