# Load that looked like a cut could keep a partition moving

**Showed:** Only in a model, where whichever node owns the partition gets no answer from etcd. The partition then moved about every 6 s.
It has not been seen in a cluster.

**Cause:** An owner that is loaded badly enough may miss etcd's answers for 3 s, or drop a caller's link. It then counts as cut off, and
such an owner [is relieved without a hold-down](hold_down_refuses_cut_off_owners_partition.md).

**Tried:** A hold-down for all cuts is what there was before. It left a partition with an owner that really was cut off for up to
ten minutes, which is worse.

Next, an owner that was both cut off and starved proposed as a starved one. That settled the partition (7 moves in ten minutes) only if the
load stalled the very thread that is measured. Otherwise it still moved 92 times, or 85 for want of a caller. And a starved owner that really was cut off
again waited for the hold-down.

**Fix:** A cut that load causes ends when the load leaves. A node whose cut has ended within 5 s of giving up its partition, for the second
time in half an hour, begins a hold-down that covers cuts too. In the model the partition moves 9 times in ten minutes, starved or not.

**Test:** The two tests that end in `comes_to_rest` in `crates/lease/tests/balance.rs`, and the two after them, of real cuts.

**Cost:** After two real cuts that each happen to end just then, that node relieves no cut-off owner for 30 s, and twice as long after each further one.
