# An event started again beside its own healthy run

**Found by:** A model checking a record of clients' requests.

**Showed:** A dispatcher came back from a pause of 20 s. A second later each of its five events of 40 s began again.

**Cause:** Its links to the workers had closed, so the runs ended for it as `OutcomeUnknown`. It retried them after its back-off,
though a run goes on without its link.

**Fix:** After such an answer the dispatcher waits until the owner has none of the function's runs from before it, or until the
run's timeout has passed, and keeps the event from other dispatchers meanwhile.

**Test:** `test_an_event_does_not_start_again_beside_a_run_that_its_dispatcher_has_lost_sight_of` in
`tests/test_event_repeats.py`.

**Cost:** An interrupted event also waits for its function's other runs that had begun, and for a vanished host's slots, up to its
own timeout.
