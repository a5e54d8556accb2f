# An event started again beside its own run, if the owner refused a question about it

**Found by:** A model testing [the earlier fix](lost_link_repeats_running_event.md), by reading.

**Showed:** A dispatcher lost its link to a run, and the tenant was suspended for 2 s. The event then began again while that run went on.

**Cause:** The dispatcher asks the owner for the function's earlier runs until there are none, and took a refusal for none.

**Fix:** It waits on after a refusal, up to the run's timeout, unless the function is gone.

**Test:** `test_an_event_does_not_start_again_beside_a_run_that_its_dispatcher_has_lost_sight_of[True]` in `tests/test_event_repeats.py`.

**Cost:** An interrupted event whose alias has been deleted becomes a dead letter only after its timeout.
