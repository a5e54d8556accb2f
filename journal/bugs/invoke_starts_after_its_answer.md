# An invoke began after its caller had been answered

**Showed:** A worker was stopped with invokes on their way to it. Their callers got an error at the deadline, and the worker then woke and
ran them all.

**Cause:** A run's budget counted from when the worker read it, and its lease ends a whole timeout and 500 ms after the grant.

**Fix:** A run carries `start_by`, its deadline on the host's clock. The caller works it out from the lease's end, which tells the least that
the host's clock showed at the grant. So it is never late. It can be early, so it only ever causes a refusal, and never cuts a run short.
The worker checks it, and so does the sandbox's init, before each write to the runtime (`gate.rs`). If init has passed on nothing, it says so with a
secret that the tenant never sees, and the run is refused. An event that is cut off half way ends as any run that is out of time.

**Test:** `an_invoke_that_reaches_its_worker_after_its_deadline_never_begins` in `crates/proof`, whose judge now checks every start
(`NothingStartsLate`); `a_run_that_is_read_after_its_callers_deadline_never_begins` in `crates/worker`; `init_drops_an_event_that_reaches_it_late` and
`a_function_cannot_claim_that_its_event_was_dropped` in `crates/sandbox`; and `test_an_invoke_that_is_still_on_its_way_when_its_caller_is_answered_never_begins`.

**Cost:** Eight more bytes in a run, 24 more on the way to init, and one more read there.

**Tried:** The worker's check alone. The script then still saw 1 late start in 26 under load, since the worker can be stopped between its check and its
write, or in the middle of a large payload, or before it has thawed the sandbox.

A run has begun once its sandbox has the event. If the sandbox itself is paused from init's last check on, as with its whole machine, the handler's
first line can still come late. No check can prevent that, wherever it stands, because the pause can come just after it. The caller is then told
`Lanternfish.OutcomeUnknown`, which is true.
