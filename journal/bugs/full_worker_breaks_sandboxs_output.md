# A moment without memory closed a sandbox's output for good

**Found by:** a model checking a record of calls on a full worker, with cgroup v1.

**Showed:** A sandbox failed every later run with `BrokenPipeError`, and up to 126 of 150 sound events became dead letters.

**Cause:** At the tenant's grant, the kernel fails `sendmsg` for want of memory. Init took any error for the end of the stream.

**Fix:** Init pauses for 2 ms and tries again, in every stream that it copies. Node's runtime retries its own writes too.

**Test:** `a_moment_without_memory_does_not_end_the_stream`, in `crates/init`.

**Cost:** Nothing.
