# A Node clone ignored the function's file of authorities

**Found by:** a model testing clones against fresh processes.

**Showed:** `SSL_CERT_FILE` named a file that the handler wrote before it used TLS. Clones refused the certificate.

**Cause:** The template parsed the authorities for its clones while the file was missing. A SnapStart template did the same.

**Fix:** Neither does. No guard could be enough, since a handler may set the variable or write the file at any time.

**Test:** "the handler writes its authorities before its first use of TLS", in `tests/functions/node_imports/cases.txt`.

**Cost:** Each clone parses the authorities at its first TLS connection, as a fresh process does. With SnapStart, an import can still share that by calling `tls.createSecureContext()`.
