# A resumed tenant's tick was dropped for good

**Found by:** A model checking a record of clients' calls.

**Showed:** A dispatcher was cut off from etcd while tenants were resumed. Their ticks, due after that, never ran.

**Cause:** The ticker waited 0.5 s for etcd, and then went by its old copy of the catalog.

**Fix:** Each try to queue a tick first gets a [current copy](cut_off_dispatcher_deletes_by_old_filter.md) of its account, and
goes by that: its suspension, role, targets and timer. Other tenants' ticks go on meanwhile.

**Test:** `test_a_dispatcher_that_has_missed_a_change_drops_no_tick_by_what_was_before` in `tests/test_tick_losses.py`.

**Cost:** One or two round trips to the owner for each tenant that has ticks due, in place of one read of etcd. With both etcd and
the owner down, ticks are queued late; they could not have run meanwhile.
