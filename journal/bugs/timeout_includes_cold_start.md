# The timeout includes a cold start, where Lambda's does not

Open, because two promises exclude each other here.

**Found by:** a model reading the manual, which admits it.

**Showed:** A function with a timeout of 3 s, whose import and handler take 2 s each, times out on its first invoke. On Lambda it succeeds, after 4 s.

**Cause:** An invoke has one deadline, which runs from its arrival.

**Why nothing can fix it:** Every synchronous invoke is promised its result or an error within its timeout. Take that function, just deployed, and invoke it at once. Its result does not exist until 4 s have passed, since its own code
sleeps for that long, and the handler can't run before the import. So at 3 s the platform either gives an error, which is this bug, or says nothing, which breaks that promise. Starting sandboxes ahead only moves the case to the invoke for which none was ready.
Refusing such an invoke at once would still not be Lambda's answer.

What does not conflict is done. The init goes on and serves the next invoke, a queued event's handler gets its whole timeout, and a run that the platform held up is not blamed on the function.

**Test:** `test_a_cold_start_takes_none_of_a_handlers_time`, expected to fail.

**Cost:** None, since no code changed.
