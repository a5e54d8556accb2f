# An operator's revoked key reads the status through nodes that are cut off

Open.

**Showed:** With a front-end and a control node both cut off from etcd, an operator's key that had been revoked still got 200 from
`/lanternfish/v1/status`.

**Cause:** Both nodes check the key against their own copy of the catalog, which has not heard of the revocation. The
[fix for tenants' keys](revoked_key_reads_through_cut_off_nodes.md) does not cover this call.

**Fix:** None has been tried.

**Test:** `test_an_operators_revoked_key_reads_no_status_through_nodes_that_are_cut_off` in `tests/test_known_issues.py`, expected to fail.
