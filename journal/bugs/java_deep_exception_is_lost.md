# A deep Java exception was reported as an exit

**Showed:** A stack overflow, or an exception from 1,100 calls deep, reached the caller as `Runtime.ExitError`, and cost the JVM.

**Cause:** AWS's client sends the whole stack in a header for X-Ray. Init closed the connection when a request's head passed 64 KiB.

**Fix:** Init skips that header, however long, without keeping it.

**Test:** `a_long_stack_in_a_header_does_not_hide_the_error`, in the sandbox crate.

**Cost:** None.
