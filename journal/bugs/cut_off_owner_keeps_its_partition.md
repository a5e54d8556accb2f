# An owner that was cut off from etcd or from a front-end stayed the owner

**Showed:** Cut off from etcd alone, an owner went on serving, and every change to its tenants failed. Cut off from one
front-end alone, all invokes there got 503. Both lasted until an operator acted.

**Cause:** Only the hosts' complaints caused a takeover, and the hosts still heard their owner.

**Fix:** Such an owner proposes a hand-over, as a starved one does. A node bids once the proposal has stood for 5 s, if it
reaches etcd and has at least the owner's links. A partition moves only towards more callers, so it can't go back and forth.

**Test:** Two tests of `an_owner_that_is_cut_off` in `tests/test_hand_overs.py`, and two in `crates/lease/tests/balance.rs`.

**Cost:** A new reason in the placement nodes' reports. An owner that is cut off from etcd hands over even while a host is
silent, so functions with small limits can get 503 until that host's runs must have ended.

**A bug in the fix:** An owner proposed because some node had more callers, but any node with as many could bid. With three placement
nodes, of which the best connected could not bid, the other two passed the partition back and forth. Lacking a caller is now a reason of
its own in the reports, which only a node with more callers accepts, and starvation ranks before it.
`nodes_that_lack_a_caller_do_not_pass_a_partition_back_and_forth` in `crates/lease/tests/balance.rs` guards that.
