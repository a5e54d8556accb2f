# Load that looks like a cut can keep a partition moving

Open

**Showed:** Only in a model, where whichever node owns the partition gets no answer from etcd. The partition then moves about every 6 s.
It has not been seen in a cluster.

**Cause:** An owner that is starved badly enough may miss etcd's answers for 3 s, or drop a caller's link. It then counts as cut off, and
such an owner [is relieved without a hold-down](hold_down_refuses_cut_off_owners_partition.md).

**Tried:** A hold-down for cuts too is what there was before. It left a partition with an owner that really was cut off for up to
ten minutes, which is worse.

Next, an owner that was both cut off and starved proposed as a starved one. That settled the partition (7 moves in ten minutes) only if the
load stalled the very thread that is measured. Otherwise it still moved 92 times. And a starved owner that really was cut off again waited for the hold-down.

Then 2d1da00 held a node down when its cut had twice ended within 5 s of its partition's leaving, as one that load causes does. The model's partition moved 9 times. But so does any real cut of 6 to 11 s end.
After a few drops of one link, an owner that was cut off for good kept its partition for 35 s in a cluster, and up to 483 s in the model, in place of 6. It was undone, since that is worse than a bug that no cluster has shown.

**Test:** `a_partition_whose_load_cuts_each_owner_off_from_etcd_comes_to_rest` in `crates/lease/tests/balance.rs`, expected to fail.
