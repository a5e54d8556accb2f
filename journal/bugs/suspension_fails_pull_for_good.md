# A suspension, or one error of a registry, failed a sound image for good

**Found by:** models testing access and the operator's tools.

**Showed:** After a suspension of 4 s during a pull, or one 503, the version was `Failed` with `InvalidImage`.

**Cause:** Every error that was not known to be ours counted as the image's fault.

**Fix:** `oci::Unavailable` marks a broken connection, a 5xx, a 429 and a suspension. The pull then begins again, with a backoff of 1 to 15 s, for 30 minutes or as long as the suspension lasts.

**Test:** `test_a_pull_outlasts_a_registrys_error_and_a_suspension`.

**Cost:** A pull whose registry has gone for good stays in progress for 30 minutes before it fails.
