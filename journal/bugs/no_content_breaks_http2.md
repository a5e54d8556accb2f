# A 204 with a body broke HTTP/2

**Showed:** curl failed with `PROTOCOL_ERROR` when a handler returned 204 or 304 with a body.

**Cause:** Only streamed responses lost a body that their status forbids.

**Fix:** Buffered ones do too.

**Test:** `test_a_status_that_has_no_body_gets_none_over_http2` in `tests/test_urls.py`.

**Cost:** None.
