# A clone hung on a thread that a fork handler had started again

**Showed:** Five of five invokes timed out. The dead thread was still first among its queue's waiters.

**Cause:** A trial fork took a thread's successor as proof that the library survives a fork.

**Fix:** Any thread that is alive after the hooks prevents cloning, except OpenBLAS's, which end before a fork. The trial fork and the second way of serving clones are gone.

**Test:** `a_thread_prevents_cloning_even_if_a_fork_handler_starts_it_again`, in the sandbox crate.

**Cost:** Python's OpenTelemetry SDK, `ddtrace` and gRPC have ordinary starts, unless they are started in an after-restore hook.
