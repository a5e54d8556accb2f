# Certificates from plain `openssl` commands were refused

**Found by:** A model testing the connectors.

**Showed:** A broker's self-signed certificate gave `CaUsedAsEndEntity`, though it was the one to trust. A client's of X.509
version 1 gave 400.

**Cause:** `webpki` is stricter than Kafka's clients.

**Fix:** A broker may present a trusted certificate itself, if its name and dates are right. A client's certificate is refused
only if it is known not to match its key.

**Test:** `test_credentials_are_secrets_that_the_functions_role_may_read` in `tests/test_mappings.py`, whose broker has such a
certificate.

**Cost:** None.
