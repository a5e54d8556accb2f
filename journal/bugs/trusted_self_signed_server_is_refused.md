# A trusted self-signed certificate was refused, and `doctor` did not say why

**Found by:** A model testing outside services.

**Showed:** With a store whose certificate came from plain `openssl req -x509`, and which the machine trusted, every deploy got 503. For an untrusted one, `doctor` said only "error sending request".

**Cause:** That command marks a certificate as an authority's, which `webpki` refuses from a server. Mappings had a verifier for it, but only for a secret's certificate. The bucket, registries and the command had none.
The bucket's errors left out their sources.

**Fix:** The crate `trust` makes the TLS settings of every client that calls outside. A certificate that is itself trusted passes, if its name and time are right. The bucket's errors end with their causes.

**Test:** Those with `self_signed` in `tests/test_bucket.py`, `test_container_images.py` and `test_endpoint.py`, and those in `trust`.

**Cost:** None.
