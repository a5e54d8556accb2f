# Load that looks like a cut can keep a partition moving

Open

**Showed:** Only in a model, where whichever node owns the partition gets no answer from etcd. The partition then moves about every 6 s.
It has not been seen in a cluster.

**Cause:** An owner that is starved badly enough may miss etcd's answers for 3 s, or drop a caller's link. It then counts as cut off, and
such an owner [is relieved without a hold-down](hold_down_refuses_cut_off_owners_partition.md).

**Tried:** A hold-down for cuts too is what there was before. It left a partition with an owner that really was cut off for up to
ten minutes, which is worse. Telling the two apart by the owner's starvation has not been tried.

**Test:** `a_partition_whose_load_cuts_each_owner_off_from_etcd_comes_to_rest` in `crates/lease/tests/balance.rs`, expected to fail.
