# A kill by the machine was blamed on the function

**Showed:** The machine ran out of memory, and a run that used 100 MB of its 512 got `Runtime.OutOfMemory`. Its event became a dead letter.

**Cause:** A cgroup's `oom_kill` counts the kills of any OOM killer.

**Fix:** `oom.rs` blames the function only if its own limit, or its family's, was also hit during this run. Any other such kill is `OutcomeUnknown`. Cgroup v1 also counts the hits that dropping caches resolved, so there a run that is at its limit in cached files when the machine kills it is still blamed.

**Test:** `test_a_kill_for_a_limit_that_is_not_the_functions_is_not_its_error`, and `test_an_event_runs_again_after_the_kernel_has_killed_it_for_another_programs_memory`.

**Cost:** One more file is read as a run begins, at most every 5 ms for a sandbox: about 10 µs.
