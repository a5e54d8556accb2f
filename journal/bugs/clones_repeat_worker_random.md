# A Node `Worker` was cloned, and repeated its random values

**Showed:** With `process.env.UV_THREADPOOL_SIZE = 16`, a function that had a `Worker` was cloned, and four clones' Workers gave the same UUID.

**Cause:** The template subtracted the pool size that the variable named, though the pool had started with four threads.

**Fix:** Any `Worker` prevents cloning. The pool's threads are counted by giving work to all of them at once, and any further thread prevents cloning.

**Test:** `no_size_of_nodes_pool_hides_a_thread`, in the sandbox crate.

**Cost:** A template whose pool has started takes one more round of 10 ms.
