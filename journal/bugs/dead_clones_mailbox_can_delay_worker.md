# A template could contend for a dead clone's mailbox while the worker unmapped it

**Found by:** a model reviewing [the mailbox](../mailbox.md).

**Showed:** Only by reading. Unmapping takes the kernel's lock on the file's mappings, while it holds the worker's own lock on its memory. A clone can leave the file with its family, which can then hold the first lock.
Outside the platform, on Linux 7.3, eight processes on one core mapped and unmapped such a file in a loop. The slowest of 200 `munmap`s took 0.13 and 0.10 ms, against 0.15 and 0.45 when they used another file. A starved or throttled holder was not tried.

**Fix:** The worker and the tenant get separate openings of the file. After the sandbox's death the worker asks for a write lease, which the kernel grants only if nobody else has the file open or mapped, and which keeps anyone from opening it.
Only then does it unmap. Otherwise the mapping stays until the family has died, and a family that has left 32 gets no more mailboxes.

**Not chosen:** Keeping every mapping until then would charge a template 16 KiB for each clone that it has ever had.

**Test:** `a_mailbox_that_outlives_its_clone_is_not_unmapped_until_the_family_has_died`, in which the test itself keeps the file in a template's place.

**Cost:** A mailbox keeps two of the worker's descriptors, where it kept one. The budget already allowed two. With `fs.leases-enable` off, only a family's first clones get mailboxes.
