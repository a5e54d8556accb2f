# The reason why a program can't be run was not logged

**Found by:** a model testing `deploy`.

**Showed:** A `bootstrap` named a missing interpreter. `deploy` refused it, and showed no reason.

**Cause:** `deploy` shows the log. Runtimes log their own errors, and here no runtime had started.

**Fix:** Init prints the reason before it replies.

**Test:** `why_a_program_cannot_be_run_is_logged`.

**Cost:** Nothing.
