# Functions could not call a front-end that was added later

**Showed:** A front-end was added and the old one stopped. Functions' own invokes then failed until the workers were restarted, though the
guide says that no other node needs a restart. The check of the promises found it.

**Cause:** A worker read the front-ends' addresses once, when it started.

**Fix:** A front-end gives its address on each link that it opens to a worker, and the worker adds it to those that it tries.

**Test:** `test_calls_go_to_a_front_end_that_is_newer_than_the_worker` in `tests/test_calls_from_functions.py`.

**Cost:** A new message. A front-end that was removed is still tried until the worker restarts, which can cost a call 200 ms.
