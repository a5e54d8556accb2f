# Revocations that waited for the bucket could be lost

**Found by:** a model reading the code.

**Showed:** With the bucket down, a key was revoked, and the control nodes' file of waiting revocations was damaged. They started without a word, and never recorded the key, so a later restore would have revived it.

**Cause:** A file that did not parse was read as empty. The file was also renamed without a sync of its folder, a failed write was not tried again, and the revocation was answered before the write.

**Fix:** There are two copies, and a node records the keys of both, so damage that still parses loses none either. A copy that does not parse is reported and set aside. The answer waits for this node's disk, but for 2 s at most, since a key must be revocable on a failing machine.

**Its siblings.** The crate `durable` now does the write, sync, rename and sync of the folder. These had skipped the last step: the seal key, a front-end's saved catalog, the rename that retires an authority's key, runtimes' images and archives, and the first write of `log-heads`.
Files that are made again at each start, and the logs' write-ahead log, which syncs in groups, are as they were. `atomic-write-file` was not needed: `tempfile` was already in use, and half of the callers need a draft with a fixed name.

**Test:** `test_a_revocation_that_waits_for_the_bucket_outlasts_a_kill_and_a_damaged_file`. No power was really cut.

**Cost:** A revocation waits for four syncs, beside its wait for the owner. A backup syncs its folder for each new file.
