# A client with huge headers could get a reset in place of its 431

**Found by** a test that failed once in CI: `test_huge_headers_are_refused_on_a_connection_whose_buffer_has_grown`.

**Showed:** The client's write of the request's body failed with `SSLEOFError`, so it never read the answer.

**Cause:** The front-end answered an HTTP/1.1 head that it could not parse, and closed at once. The kernel answers bytes that are unread, or come later, with a reset.

**Fix:** It first discards what the client still sends, as it does for a connection that it sheds. The test that failed is unchanged. With its body delayed at random, it failed 9 times of 300 before, and none after.

**Test:** `test_floods.py::test_a_client_that_is_still_sending_them_is_not_reset`.

**Cost:** Such a connection is held for up to 2 s and 8 MiB more.
