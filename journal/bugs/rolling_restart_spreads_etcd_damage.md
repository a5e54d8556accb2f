# Restarting etcd's members in turn spread the leader's damage to all three

**Showed:** With one bit flipped in the leader's database, a routine restart left three damaged disks, and the cluster could
not start again.

**Cause:** A node that restarted alone gave up its sound disk, and was sent the leader's database unchecked.

**Fix:** Before it gives up anything, the gate fetches both other members' databases, checks them and compares their records.
If one is bad it moves the leadership to the other, and starts from its own disk, which is then not the bad one. If it can't
tell which is right, and is too far behind to do without a database, it waits.

**Test:** `test_restarting_the_members_in_turn_does_not_spread_the_leaders_damage` in `tests/test_etcd_damage.py`.

**Cost:** A lone restart first reads both other databases, and waits if neither its disk nor its memory has room for a copy of one.
