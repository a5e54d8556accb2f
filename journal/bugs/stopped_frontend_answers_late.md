# A front-end that is stopped answers only when it wakes

Open.

**Showed:** An invoke with a timeout of 1 s had no answer for as long as its front-end was stopped. [It does not run afterwards](../../docs/protocol.md).

**Cause:** Only the process that holds a connection can answer on it.

**Fix:** None is possible. A second process that answered for the first could be stopped as well, as both are when their machine is paused. Only the client can bound its wait.

**Test:** `test_a_front_end_that_is_stopped_answers_within_the_timeout` in `tests/test_known_issues.py`, expected to fail.
