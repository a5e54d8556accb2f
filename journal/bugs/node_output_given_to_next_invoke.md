# A Node handler's output was given to the next invoke

**Showed:** Over 3,000 of 5,000 lines that were written to `process.stdout` came out during the next invoke, whose caller got 38 of them in `LogResult`.

**Cause:** Node queues what the socket can't take at once, and the bootstrap replied and blocked without draining that queue.

**Fix:** Writes to `process.stdout` and `process.stderr` are synchronous, as `console.log` was.

**Test:** `all_that_a_node_handler_writes_is_logged_before_its_reply`, in the sandbox crate.

**Cost:** A handler that writes a burst waits for the worker to read it.

**A later sighting was a miscount.** A script printed one record of 505 kB by `console.log`, counted a phrase in it, and once came up short. Such a record is cut into events, and a cut can fall inside the phrase.
In 30 runs the phrase was short in 5, while a single character of it was there 5,000 times, under the right request, in all 30.
