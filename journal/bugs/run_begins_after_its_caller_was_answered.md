# A run began seconds after its caller was answered

**Found by:** Three models, testing the core, a record of faults, and suspected bugs.

**Showed:** A link was reset during a cold start. The caller got `OutcomeUnknown` after 0.18 s, and the handler began 1.3 s later. With
`retry-on-host-loss` and a paused worker, the first run began 1.6 s after the second had answered, and undid 4 of 8 clients' next writes.

**Cause:** A worker checked only the deadline. But a caller answers sooner if its link breaks, or if another run of the invoke ends.

**Fix:** Start permits (`lease/src/permit.rs`). A run may begin for 250 ms after it was sent. After that its worker asks again, and the new term counts from the
question. A caller that gives a run up renews nothing more, and withholds its answer until the last permit has expired. Events have permits too.

The permit's end is the start-by time that init checks. An event that init drops is passed on again under a longer permit. Two ways round init were closed as well:

- An event in a mailbox carries the permit's end, and is given the whole deadline only once the runtime has been woken in time.
- A worker that was stopped past the permit, half way through a large payload, does not send the rest. It kills the sandbox, and refuses the run.

One case is left, and no check can close it: the sandbox itself stands still after it has the event, as when its machine is paused. Take any last instruction that
checks. A pause just after it looks to the caller exactly like a pause just after the handler's first instruction. The caller must answer by the deadline in both, and
in the first the handler's first line then comes after the answer. So a run counts as begun once its sandbox has the event. `OutcomeUnknown` says that it may be under way.

**Test:** `tests/test_late_starts.py`, and `stories/late_starts.rs` in `crates/proof`. The judge checks every start against its client's answer, in the simulator and the model checker.
`crates/sabotage` takes out five clauses of the rule. The mailbox's case and the large payload's have no test of their own.
`test_nor_does_one_whose_runtime_stands_still_just_before_the_handler` shows the case that is left, and is expected to fail. Killing a run whose link breaks would pass it, but not one in which the link is only silent.

**Cost:** A cold start of over 200 ms takes one more round trip, and waits if its front-end is paused. An answer that gives up a run is late by what is left of that run's permit: up to 250 ms,
and more after repeated renewals. If the client of a function with `retry-on-host-loss` hangs up, a run that has not begun is dropped.

**Tried:** Nothing else was built. A cancellation can't reach a worker that is cut off, and a reset may reach only one end. Holding the answer until the deadline would make second runs useless.
