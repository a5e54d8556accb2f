# A write that one etcd disk dropped deleted a layer's code

**Showed:** One page of a member's database kept its earlier contents, and the whole cluster restarted. The gate called that
disk sound. A node that loaded from it denied a layer and deleted its zip.

**Cause:** Every record on that disk was intact, and only the newest were missing. No check of one disk can show that.

**Fix:** Nodes believe only two members that agree ([flipped_key_deletes_code](flipped_key_deletes_code.md)). The scrub finds
the member that differs from the other two, and has it replaced.

**Test:** `test_a_write_that_one_disk_dropped_before_a_power_cut_is_not_lost` in `tests/test_etcd_damage.py`.

**Cost:** See [flipped_key_deletes_code](flipped_key_deletes_code.md).
