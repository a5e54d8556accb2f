# A front-end that is stopped answers only when it wakes

Open.

**Showed:** An invoke with a timeout of 1 s had no answer for as long as its front-end was stopped. [It does not run afterwards](../../docs/protocol.md).

**Cause:** Only the process that holds a connection can answer on it.

**Fix:** None is possible. A second process that answered for the first could be stopped as well, as both are when their machine is paused. Only the client can bound its wait.
Nor can another machine answer: it has neither the connection's address nor its TLS keys, and a request that reached the stopped machine is known nowhere else. An answer that was written ahead would be false if the run then succeeded.

Closing an idle connection with a request unread, on waking, [was fixed](../audit.md#the-hour-that-held). `test_requests_that_arrive_during_a_pause_are_served_after_it` covers that.

**Test:** `test_a_front_end_that_is_stopped_answers_within_the_timeout` in `tests/test_known_issues.py`, expected to fail.
