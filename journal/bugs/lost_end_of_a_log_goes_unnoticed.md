# Open: the loss of a log's end goes unnoticed while all who knew of it are gone

**Found by:** It was on record in `journal/logs-in-the-bucket.md`.

**Showed:** The bucket loses the newest segments, the control nodes that knew of them are down or have old disks, and their worker is down. A read ends early, with no notice until one returns.

**Why no fix is possible:** Take two histories. In one those segments were confirmed and lost, and in the other the same nodes went down just before they were written. Everything that can be reached is in the same state in both.
To refuse the read in the first it must be refused in the second, and so whenever any worker is down. More witnesses only add to the faults that it takes. There are four: the bucket, the control nodes, etcd and the worker.

**Test:** `test_a_read_is_refused_though_all_who_knew_of_the_lost_lines_are_gone`, expected to fail.
