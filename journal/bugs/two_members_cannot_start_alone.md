# Once two of three etcd members have stopped, two can't start again

**Found by** the model that wrote the start gate.

**Showed:** Changes wait for the third member, or for an operator's `trust-disk`. Invokes go on.

**Cause:** Nothing shows that a disk is not an old one.

**Fix:** None is possible while an old disk must lose nothing (P41, P43). Take two histories. In the first, all three stop, and B and C return. In the second, C stops at that same moment, A and B confirm one more write, and B returns on a copy of its disk from that moment. B and C hold the same bytes in both, and hear nothing from A. Whatever starts them in the first loses a confirmed write in the second. The same holds if B is damaged and A is down.

A second reader agreed with that, and noted that it leaves out the case in which C stops first. A and B could then record that C is out, and later start alone. But C may only be paused, and would vote again without passing
a gate, so the record would have to be its removal as a member. A and C could then no longer carry on when B stops, as they can now. That trades one wait for another, so it was not built.

Only a further copy of each write, outside B's disk, tells the two apart. That is what five members are. Nodes' mirrors are no such copy, since a write is confirmed before they save it.

**Test:** `test_etcd_gate.py::test_two_members_start_again_without_the_third`, expected to fail.

**Cost:** None.
