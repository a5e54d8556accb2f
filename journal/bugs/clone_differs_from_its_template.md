# A clone had only an imitation of what its template had

**Showed:** A failed child's status read as 0, two hard links became two files, a semaphore gave 5 for 1, a listing lost files, and a loop's signal handler never ran.

**Cause:** The template's inspection let through whatever it did not know to be wrong.

**Fix:** A child that has not been waited for, a hard link, a sparse file and an open folder in `/tmp` prevent cloning. So do a file lock, an alarm, a pending signal and unread data in a socket, which clones lost. A semaphore, the wakeup descriptor of signals and memory marked `MADV_DONTFORK` are now copied.

**Test:** `what_a_clone_could_only_imitate_prevents_cloning` and `a_semaphore_and_a_loops_signal_handler_work_in_a_clone`, in the sandbox crate.

**Cost:** Such functions have ordinary starts.
