# Clones carried out work that priming had left

**Showed:** A made-up order was charged 120 times, by a task on the function's own loop, `call_later`, a Node timer, or a chain of file operations.

**Cause:** Python looked only at the current loop's tasks. Node compared counts of timers, and took an idle pool for finished work.

**Fix:** Python runs every loop until it has no task, timer or callback that the import did not leave. Node follows each timer that is set or refreshed during priming, with or without a `ref`, and waits until libuv has no request and no immediate is queued. After 3 s the template is built again without priming. The timer of `AbortSignal.timeout` counts for as long as something listens to its signal.

**Test:** `no_kind_of_work_that_priming_left_runs_in_a_clone`, in the sandbox crate.

**Cost:** A function is not primed if it has an open `uvloop` loop, a task from the import that keeps setting timers, or a long timer that priming set and `unref`ed.

## Work that waits in a container

**Fixed for Python's standard queues** and for `logging`'s buffers. If priming leaves one longer than the import did, after the hooks, the template is built again without priming (`a_handler_that_leaves_work_in_a_queue_is_not_primed`).

**Open for a plain list,** and in Node. A handler that adds to a cache and one that adds to a list of orders leave the same heap. They differ only in what later code does with it. Filling caches is all that priming is for, so a rule that
refuses the second refuses all priming. `test_work_that_priming_left_in_a_plain_list_is_not_in_a_clone` is expected to fail, and `every_style_of_handler_is_primed_before_the_hooks_and_can_tell` demands the opposite of the same list.
