# A `BUFFERED` URL obeys a Go handler's bare reader as a result

Open. No fix is possible without breaking other Go handlers. It is what is left of [a wider bug](streamed_body_is_read_as_a_response.md).

**Showed:** A Go handler returned an `io.Reader` of a stranger's JSON, and the caller got the status and cookie that the document named.

**Cause:** AWS's library for Go (1.55.1) sends every response in chunks, and never names a mode. A value goes as `application/json`. A reader without a `ContentType` method goes as
`application/octet-stream`, and so does the result of a `lambda.Handler`, whose bytes the library wraps in just such a reader. Adapters and tracing wrappers are of that kind.
We recorded the requests of both for one document. They were the same, byte for byte, so nothing that a platform sees tells them apart.

**Tried:** Taking a chunked `application/octet-stream` for a stream. The reader's document was then sent as the body, but so was a `lambda.Handler`'s result: its 403 became a 200, with its
cookie in the body. That is worse, since such handlers are ordinary, and every answer of theirs would be wrong. A chunked response with no content type at all, as `curl -T -` sends, is a
result by the Runtime API's own rule, since it names no mode.

**Test:** `test_a_buffered_url_obeys_gos_raw_result_but_not_its_bare_reader` in `tests/test_urls.py`. The reader's case is expected to fail, and the other fails with the attempt.
