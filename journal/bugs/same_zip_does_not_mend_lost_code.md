# Deploying again did not mend lost code

**Found by:** Models testing the bucket and access.

**Showed:** Published versions still got 503 after their zip was uploaded again. An image was `Successful` with its parts lost
(`new_image_reuses_lost_parts`).

**Cause:** Uploads that overlap each get a key, and only the lowest was written again. Bytecode and images' parts that a version
named were taken to be in the bucket.

**Fix:** `CodeStore::put_and_mend` writes every object in use that has the hash. Bytecode and parts are reused only if the bucket
does not say that it lacks them.

**Test:** `tests/test_bucket_losses.py`. `tests/test_container_images.py` has the image.

**Cost:** A deploy that reuses objects makes a HEAD call for each.

**Not done, or tried in vain:** A part or a compiled zip that is damaged at its full length is not noticed by a deploy.
