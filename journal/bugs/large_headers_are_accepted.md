# Headers of over 64 KiB were accepted on a used connection

**Found by:** A model checking a record of clients' calls.

**Showed:** On a TLS connection that had carried a few requests, 69 KiB of headers got 200 in 15 tries of 15.

**Cause:** hyper checks its buffer's limit only while a head is incomplete, and a used buffer can take more than that in one read.

**Fix:** The front-end also measures each head that it is given.

**Test:** `test_huge_headers_are_refused_on_a_connection_whose_buffer_has_grown`.

**Cost:** None.
