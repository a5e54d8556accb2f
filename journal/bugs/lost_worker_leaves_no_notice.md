# A worker that was lost while unheard left no notice

**Found by:** It was on record in `journal/logs-in-the-bucket.md`.

**Showed:** While the control nodes were paused, a function first ran on a worker, which then came back with an empty disk. The function's log said nothing.

**Cause:** Owners were asked only for a silent worker's last lease. One within 6 s of its last list looked like a lease to a dead worker, and one after its next life had been heard could be that life's.

**Fix:** An owner remembers which functions have had leases on each host, and in which of its lives. A control node asks before it announces a loss, and tells those functions too.
If the owner is newer than the worker's last message, has had to forget, or does not answer for 10 s, every function is told, unless the worker came back with lines on its disk.

**Test:** `test_a_function_that_began_on_an_unheard_worker_is_told_of_its_loss`, with and without its owner.

**Cost:** An insert into a map for each lease, and up to 2,048 entries for each host. A function whose lease went to a worker that was already dead gets a needless notice, and so do all when a worker and its owner are lost together.

**Tried in vain:** Telling every function if a worker came back without its disk after 20 s unheard. That broke `a_lease_of_the_workers_next_life_says_nothing_of_the_last_ones_list`, and missed shorter silences.
