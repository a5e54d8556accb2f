# What Python printed to a stream of its own was logged under a later request

**Showed:** After `sys.stdout = io.TextIOWrapper(sys.stdout.buffer)`, one caller's lines came out under a later request, or never.

**Cause:** Only the two streams that Python started with were flushed before a reply.

**Fix:** So are their buffers, which outlive `detach`, and the present `sys.stdout` and `sys.stderr` if they are plain text streams on descriptor 1 or 2. An object of the
function's own class is not called: its `flush` may log, and logging flushes. What such an object holds back, or a stream that is kept under another name, is the function's to flush.

**Test:** `test_what_python_prints_to_a_new_stream_is_logged_by_its_own_run`, and `test_a_stream_that_cannot_be_flushed_fails_no_run`.

**Cost:** Two more flushes of empty buffers for each reply and log record. Not measured.
