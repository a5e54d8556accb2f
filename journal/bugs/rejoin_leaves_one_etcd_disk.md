# A crash during a rejoin, with one disk lost, stopped etcd for good

**Showed:** A member crashed just after it had wiped its disk to rejoin, and another lost its disk. Both waited for ever.

**Cause:** The new membership was known only to the process that had asked for it.

**Fix:** It is recorded on the disk before the wipe. The join goes on from that record if the new member has never had a log
and another node waits with a lost disk, since this disk is then not an old one.
A few milliseconds remain, between the removal of the old member and that record, since etcd can't swap members in one step.
For those, and for two lost disks, `node trust-peer` fills a lost disk from the one member that is left.

**Test:** `test_one_member_that_is_left_can_fill_the_others`, and
`test_a_join_that_was_cut_short_goes_on_when_another_disk_is_lost` in `tests/test_etcd_gate.py`.

**Cost:** One more synced file in each rejoin.
