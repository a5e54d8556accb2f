# PublishVersion returned a failed version with another hash

**Found by:** a model testing access and container images.

**Showed:** After an update with `Publish` had failed in the background, PublishVersion answered 201 with the failed version.

**Cause:** Equal modification times were taken for equal versions. A failed pull parts them, and changes no time.

**Fix:** Their images must be the same too.

**Test:** `test_publishing_after_a_failed_pull_gives_the_image_that_latest_runs`.

**Cost:** Nothing.
