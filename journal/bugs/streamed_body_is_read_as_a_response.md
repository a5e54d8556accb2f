# A streamed document was obeyed as a response

**Showed:** A handler streamed JSON as `text/plain`, and the caller got the status, cookie and body that the document named: over HTTP/1.0,
and from any `BUFFERED` URL.

**Cause:** For a caller that takes no stream, the runtime collected it and lost its content type, so it looked like a result.

**Fix:** The stream is opened for HTTP/1.0 too, and the front-end collects it, up to 6 MB and charged. For a `BUFFERED` URL the runtime still
collects it, and sends its content type first, which the outcome carries. The URL then answers as a `RESPONSE_STREAM` one would.

A custom runtime's response is a stream if its mode says so, or if it is chunked and has a content type that no result has. AWS's library for Go sends
every result in chunks, as JSON or `application/octet-stream`, and names no mode. So a Go handler's reader with one of those types is byte for byte
a result, here as on Lambda, and [has to be read as one](#gos-bare-reader). A stream with curl's default content type may still start with a prelude, as it always could.

**Test:** `test_a_streamed_document_is_not_obeyed_over_http_1_0` and `test_a_buffered_url_obeys_a_result_but_not_a_streamed_document` in `tests/test_urls.py`.

**Cost:** An HTTP/1.0 call reserves a stream's memory. An outcome has one more field. A handler that streamed a description to a `BUFFERED` URL on purpose must
return it, or use a prelude with its content type, as `HttpResponseStream.from` does. A Node stream that names no type is now `application/octet-stream`, and a prelude in it is part of the body. Lambda serves such a URL by a plain `Invoke`, so it probably obeys the document; we could not try that.

The new field of an outcome raises the protocol's version to 7, so this upgrade needs a full stop.

## Go's bare reader

We first listed this as an open bug. But Lambda gets the same bytes and obeys a result's `statusCode`, so it must do the same. That is inferred, and was not tried.

**Showed:** A Go handler returned an `io.Reader` of a stranger's JSON, and the caller got the status and cookie that the document named.

**Cause:** AWS's library for Go (1.55.1) sends every response in chunks, and never names a mode. A value goes as `application/json`. A reader without a `ContentType` method goes as
`application/octet-stream`, and so does the result of a `lambda.Handler`, whose bytes the library wraps in just such a reader. Adapters and tracing wrappers are of that kind.
We recorded the requests of both for one document. They were the same, byte for byte, so nothing that a platform sees tells them apart.

**Tried:** Taking a chunked `application/octet-stream` for a stream. The reader's document was then sent as the body, but so was a `lambda.Handler`'s result: its 403 became a 200, with its
cookie in the body. That is worse, since such handlers are ordinary, and every answer of theirs would be wrong. A chunked response with no content type at all, as `curl -T -` sends, is a
result by the Runtime API's own rule, since it names no mode.

**Test:** `test_a_buffered_url_reads_gos_bare_reader_as_the_result_that_it_is_sent_as` in `tests/test_urls.py`.
`test_a_document_that_a_go_handler_streams_sets_no_cookie` says what one would wish, and is expected to fail.
