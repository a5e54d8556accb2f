# An operator's revoked key read the status through nodes that were cut off

**Showed:** With a front-end and a control node both cut off from etcd, an operator's key that had been revoked still got 200 from
`/lanternfish/v1/status`.

**Cause:** Both nodes checked the key against their own copy of the catalog, which had not heard of the revocation. The
[fix for tenants' keys](revoked_key_reads_through_cut_off_nodes.md) did not cover this call.

**Fix:** Control asks etcd, and after 50 ms any serving owner that has hosts. The revocation of an operator's key waits for all of those.

**Test:** `test_an_operators_revoked_key_reads_no_status_through_nodes_that_are_cut_off` in `tests/test_revocation.py`.

**Cost:** With etcd out of reach, and no owner that both answers and has hosts (the only worker may be stopped), `/status` gets 503 after
8 s, which is 4 s on each of two control nodes. The command `status` then shows only the nodes. While a partition that has hosts has no owner,
revoking an operator's key gets 503, though the key is gone.

That 503 has to be: an owner that has neither etcd nor its hosts can't tell whether it has been replaced, and the key revoked. Its 8 s are
within what an error may take. They outlast an election or a takeover, during which a quicker refusal would deny the status needlessly.
