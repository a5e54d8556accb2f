# Code that Node preloaded repeated its IDs in clones

**Showed:** With `NODE_OPTIONS=--require`, four of four clones gave the same `uuid.v4()`, `nanoid()` and `Math.random()`, with no warning.

**Cause:** Preloads run before the bootstrap starts to record draws. They were refused only without `SnapStart`.

**Fix:** The worker builds no template for a version that has a preload in `NODE_OPTIONS`, `LD_PRELOAD` or `LD_AUDIT`. That covers Python too.

**Test:** `code_that_runs_before_the_bootstrap_prevents_cloning`, in the sandbox crate.

**Cost:** Such a version has ordinary starts. Importing the module at the top of the handler's file avoids that.
