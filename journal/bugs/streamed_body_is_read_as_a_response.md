# A streamed document was obeyed as a response

**Showed:** A handler streamed JSON as `text/plain`, and the caller got the status, cookie and body that the document named: over HTTP/1.0,
and from any `BUFFERED` URL.

**Cause:** For a caller that takes no stream, the runtime collected it and lost its content type, so it looked like a result.

**Fix:** The stream is opened for HTTP/1.0 too, and the front-end collects it, up to 6 MB and charged. For a `BUFFERED` URL the runtime still
collects it, and sends its content type first, which the outcome carries. The URL then answers as a `RESPONSE_STREAM` one would.

A custom runtime's response is a stream if its mode says so, or if it is chunked and has a content type that no result has. AWS's library for Go sends
every result in chunks, as JSON or `application/octet-stream`, and names no mode. So a Go handler's reader with one of those types is byte for byte
a result, here as on Lambda, and [has to be read as one](bare_go_reader_is_read_as_a_result.md). A stream with curl's default content type may still start with a prelude, as it always could.

**Test:** `test_a_streamed_document_is_not_obeyed_over_http_1_0` and `test_a_buffered_url_obeys_a_result_but_not_a_streamed_document` in `tests/test_urls.py`.

**Cost:** An HTTP/1.0 call reserves a stream's memory. An outcome has one more field. A handler that streamed a description to a `BUFFERED` URL on purpose must
return it, or use a prelude with its content type, as `HttpResponseStream.from` does. A Node stream that names no type is now `application/octet-stream`, and a prelude in it is part of the body. Lambda serves such a URL by a plain `Invoke`, so it probably obeys the document; we could not try that.

The new field of an outcome raises the protocol's version to 7, so this upgrade needs a full stop.
