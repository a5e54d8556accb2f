# Lines printed shortly before a deadline were lost, or went to the next caller

**Found by:** a model following up suspicions from reading the code.

**Showed:** Twenty runs each printed 3,000 lines with 100 ms left. After timeouts, a fifth of the lines were missing with no notice. After successes, 19 of the next 20 callers had them in their tails.

**Cause:** Output is read within the tenant's share of the worker's thread, and `catch_up` gave up at the deadline. What was unread died with the sandbox, or was read during the next run.

**Fix:** At the deadline the unread bytes are copied aside, with a writer for their own request, and cut into lines in the background. A tenant may have 8 MiB waiting on a thread, and more is dropped with a notice. A sandbox that times out with unread output lives up to 15 ms longer, so that init can pass on what it holds. Any bytes that a dropped sandbox leaves are announced.

**Test:** `unread_lines_outlast_a_timeout` and `unread_lines_do_not_go_to_the_next_invoke`.

**Cost:** Those 15 ms. Such lines come after their run's report, and are not in its tail.

**Tried:** Waiting for the lines before answering was weighed. It would turn successes into timeouts.
