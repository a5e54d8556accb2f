# A worker that had been paused started a replaced runtime

**Showed:** `runtime add` returned while a worker was paused. After it woke, 5 of 60 new sandboxes had the replaced image.

**Cause:** Only a worker that had just started held its starts back. Any other went by what was installed until its next poll and the download had finished.

**Fix:** A worker that has not read the list of runtimes for 5 s reads it before any start, and stops using the images that it replaces. `runtime add` gives up on a worker only after 6 s of silence. [Another fix](worker_without_stores_starts_replaced_runtime.md) covers a store that does not answer.

**Test:** `test_a_worker_that_was_paused_starts_no_sandbox_of_a_replaced_image`.

**Cost:** After such an absence, starts of an updated runtime wait for its image, and one start may wait a second for a stalled store. `runtime add` takes 6 to 11 s longer when a worker is down.
