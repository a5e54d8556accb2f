# A front-end that restarted while etcd was down failed every read of a secret

**Found by:** a model testing keys, roles, secrets and domains.

**Showed:** Ten of ten reads got 503, while the front-end served invokes.

**Cause:** Its saved catalog had no secrets but certificates.

**Fix:** The saved catalog has all secrets, sealed, and each account's revision. The owner says whether that copy is current, so an old one is never served.

**Test:** `test_a_front_end_that_starts_without_etcd_serves_secrets`.

**Cost:** Secrets are on front-ends' disks, sealed with the key that they already hold. A copy that lacks the last change to an account's secrets or roles gives
503 until etcd is back.
