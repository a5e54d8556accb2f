# A root worker taints Debian's kernel

Open.

**Found by:** a model reading an [emulated machine's](../emulated-runs.md) console.

**Showed:** At the first sandbox, Debian's Linux 6.1 prints "Using fanotify permission checks may lead to deadlock; tainting kernel". Only that mark changes.

**Cause:** Debian marks any use of those checks. The worker needs one to give a sandbox [its room for `/tmp`](../tmp.md) just before the first write.

**Tried:** Doing without is built, since a worker without root does. Every sandbox then has that room from the start, so its memory limit is [only sampled](limits_that_are_only_sampled.md), and a child that passes it ends the whole sandbox.
That is worse than the mark.

**Test:** `test_a_worker_leaves_debians_kernel_untainted`, expected to fail there.
