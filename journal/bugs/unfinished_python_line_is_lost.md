# Python's output that lacks a line break is lost if its run times out or dies

Open.

**Showed:** `print("step 3...", end="")` logged nothing when the run then timed out, or called `os._exit`. Node keeps such text. What an extension prints with C's `printf` also waits in a buffer.

**Cause:** Python's standard output is flushed at each line break and before each reply. Until then the text is in the process that is killed.

**Test:** `test_pythons_unfinished_line_is_logged_when_its_run_dies` is expected to fail.

**Tried:** Unbuffered output, as on Lambda. `print` then writes each value and the line break separately, so processes that print together mix their lines: four that printed 20,000 gave about 17,000 broken ones, and
none with the buffer. That is worse than the bug. A stream can't tell the first piece of a `print` from a last one. Replacing `print` with one that flushes would break a `file=` that has no `flush`, and miss `sys.stdout.write`.
