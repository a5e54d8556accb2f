# Without root, a sandbox's sockets could pass its memory limit

**Showed:** In `make test-vm`, as an ordinary user, a function of 128 MB kept 230 MB in unfinished datagrams, and another pinned pages with unread bytes. Neither was killed at its
limit, in an ordinary sandbox or in a clone. As root both were. All that remained was the kill for pinned pages once the machine had lost some 350 MB.

**Cause:** The worker looks into a sandbox's network through two descriptors that it borrows from init with `pidfd_getfd`. Init is not dumpable, so the kernel allows that only to
root. The worker took the refusal for a sandbox that had no sockets.

**Fix:** Without root, init sends both descriptors with its last receipt, before any tenant code can write to the channel, and the worker keeps them.

**Test:** `a_worker_without_root_kills_a_sandbox_that_hoards_sockets`, and `tests/hostile/test_kernel_memory.py` as an ordinary user.

**Cost:** Without root a sandbox takes five of the worker's open files, not three. The worker's budget and `doctor` allow for that. None as root.
