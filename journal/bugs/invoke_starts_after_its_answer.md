# An invoke began after its caller had been answered

**Open.** The fix below narrowed this, and did not close it. The script saw 0 late starts of 36 on a quiet machine, and 1 of 26 under load,
probably in the gap that "Cost" names. Left to try: send `start_by` into the sandbox, so that its own process drops a late event.
`tests/known_bugs/worker/invoke_starts_after_its_answer.py` shows it now and then.

**Showed:** A worker was stopped with invokes on their way to it. Their callers got an error at the deadline, and the worker then woke and
ran them all.

**Cause:** A run's budget counted from when the worker read it, and its lease ends a whole timeout and 500 ms after the grant.

**Fix:** A run carries `start_by`, its deadline on the host's clock, and the worker checks that just before it hands over the payload. The
caller works it out from the lease's end, which tells the least that the host's clock showed at the grant. So it is never late. It can be
early, so it only ever causes a refusal, and never cuts a run short.

**Test:** `an_invoke_that_reaches_its_worker_after_its_deadline_never_begins` in `crates/proof`, whose judge now checks every start
(`NothingStartsLate`), and `a_run_that_is_read_after_its_callers_deadline_never_begins` in `crates/worker`.

**Cost:** Eight more bytes in a run. A worker that is stopped in the microseconds between that check and its write can still begin late,
until its guard fires.
