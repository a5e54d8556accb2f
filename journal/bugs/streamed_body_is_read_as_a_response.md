# Over HTTP/1.0 a streamed document was obeyed as a response

**Showed:** A handler streamed JSON as `text/plain`, and the caller got the status, cookie and body that the document named.

**Cause:** For HTTP/1.0 the worker collected the stream and lost its content type, so it looked like a result.

**Fix:** The stream is opened for HTTP/1.0 too, and the front-end collects it, up to 6 MB and charged. A `BUFFERED` URL still
reads whatever the handler sends as its result.

**Test:** `test_a_streamed_document_is_not_obeyed_over_http_1_0` in `tests/test_urls.py`.

**Cost:** Such a call reserves a stream's memory.
